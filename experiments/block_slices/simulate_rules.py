"""Prints the row groups that a correction writes under each rule of journal/block-slices.md."""

import random
from collections import Counter

CORRECTION_COUNT = 10_000


def simulate_corrections(group_count: int, max_file_count: int, rule: str) -> float:
    generator = random.Random(1)
    file_by_group, file_sizes = [0] * group_count, [group_count]
    for new_file in range(1, CORRECTION_COUNT + 1):
        file_by_group[generator.randrange(group_count)] = new_file
        live = Counter(file for file in file_by_group if file != new_file)
        kept = sorted((size, file) for file, size in live.items() if 2 * size > file_sizes[file])
        if len(kept) >= max_file_count:
            kept = [] if rule == "all" else kept[1:]
            while rule == "geometric" and kept:
                if kept[0][0] > group_count - sum(size for size, _ in kept):
                    break
                del kept[0]
        kept_files = {file for _, file in kept}
        file_by_group = [file if file in kept_files else new_file for file in file_by_group]
        file_sizes.append(file_by_group.count(new_file))
    return sum(file_sizes[1:]) / CORRECTION_COUNT


if __name__ == "__main__":
    for rule in ("all", "smallest", "geometric"):
        print(rule, [simulate_corrections(200, count, rule) for count in (8, 16, 32, 64)])
