"""Reads and runs the commands of a section of docs/."""

import re
import shlex

from support.programs import ROOT_DIRECTORY


def read_blocks(page, heading, language):
    text = (ROOT_DIRECTORY / "docs" / page).read_text()
    section = text.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    blocks = re.findall(rf"```{language}\n(.*?)```", section, re.DOTALL)
    assert blocks
    return blocks


def run_shell_block(backup, block):
    """Runs its `fenceline` commands on the test's store, and returns the last completed process."""
    for line in block.strip().splitlines():
        line = re.sub(r"s3://billing-([\w-]+)/database", r"s3://fenceline/\1", line)
        program, *arguments = shlex.split(line.replace("s3://billing/", "s3://fenceline/"))
        assert program == "fenceline"
        result = backup.run_program(*arguments, "--endpoint", backup.endpoint)
        assert result.returncode == 0, result.stdout + result.stderr
    return result
