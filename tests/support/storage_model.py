"""A model of two tables that exchange partitions, and random statements that change it."""

import copy
import hashlib
from dataclasses import dataclass, field

TABLES = ("archive", "staging")
# Each partition holds ten values of the column `part`.
PARTITION_COUNT = 3
MAX_ID = 6000
# About 130 such rows fill a block, and 32 a row group.
LARGE_PAYLOAD_SIZE = 32 << 10


@dataclass
class Table:
    # The name and the default of each integer column after `id`, `part` and `payload`.
    columns: list = field(default_factory=list)
    # Lists of id, part, the payload's MD5 digest and the values of `columns`.
    rows: list = field(default_factory=list)
    # The column of each index.
    indexes: dict = field(default_factory=dict)


@dataclass
class Model:
    tables: dict = field(default_factory=lambda: {name: Table() for name in TABLES})
    partitions: set = field(default_factory=set)

    def clone(self):
        tables = {
            name: Table(list(table.columns), list(table.rows), dict(table.indexes))
            for name, table in self.tables.items()
        }
        return Model(tables, copy.copy(self.partitions))


@dataclass
class Statement:
    sql: str
    # The SQLSTATEs that it may fail with. If there is one, the model is left undefined.
    errors: set = field(default_factory=set)
    row_count: int | None = None
    copy_data: str | None = None


class StatementGenerator:
    """Each `generate_*` method returns a statement and applies it to the model."""

    def __init__(self, random, method, has_key):
        self.random, self.method, self.has_key = random, method, has_key
        self.name_count = 0

    def format_schema(self):
        key = ", PRIMARY KEY (id, part)" if self.has_key else ""
        columns = f"(id integer NOT NULL, part integer NOT NULL, payload bytea{key})"
        return (
            f"CREATE TABLE archive {columns} PARTITION BY {self.method} (part);"
            f"CREATE TABLE staging {columns}"
        )

    def generate_statement(self, model):
        weights = {
            self.generate_copy: 5,
            self.generate_insert: 6,
            self.generate_insert_select: 1,
            self.generate_upsert: 2 if self.has_key else 0,
            self.generate_update: 5,
            self.generate_key_update: 2,
            self.generate_delete: 4,
            self.generate_column_change: 2,
            self.generate_index_change: 2,
            self.generate_partition_change: 1 if len(model.partitions) > 1 else 20,
            self.generate_exchange: 3,
        }
        (generate,) = self.random.choices(list(weights), list(weights.values()))
        name = self.random.choice(TABLES)
        return generate(model, name, model.tables[name])

    def generate_name(self):
        self.name_count += 1
        return f"name_{self.name_count}"

    def list_values(self, partition):
        """The values of list partitions interleave."""
        if self.method == "LIST":
            return range(partition, 10 * PARTITION_COUNT, PARTITION_COUNT)
        return range(10 * partition, 10 * partition + 10)

    def find_partition(self, value):
        return value % PARTITION_COUNT if self.method == "LIST" else value // 10

    def choose_partition(self, model, table):
        """Mostly returns a partition that exists, and that the rows of `table` begin with."""
        if self.random.random() < 0.05 or not model.partitions:
            return self.random.randrange(PARTITION_COUNT)
        if table is model.tables["staging"] and table.rows:
            return self.find_partition(table.rows[0][1])
        return self.random.choice(sorted(model.partitions))

    def choose_id_range(self):
        lower = self.random.randrange(MAX_ID)
        return range(lower, lower + self.random.choice([3, 30, 300, 3000]))

    def choose_value(self):
        return self.random.choice([None, *range(5), self.random.randrange(1000)])

    def find_errors(self, model, name):
        rows, errors = model.tables[name].rows, set()
        if self.has_key and len({row[:2] for row in rows}) < len(rows):
            errors.add("23505")
        if name == "archive" and {self.find_partition(row[1]) for row in rows} - model.partitions:
            errors.add("23514")
        return errors

    def choose_keys(self, model, table, row_count):
        values = self.list_values(self.choose_partition(model, table))
        ids = self.choose_id_range()
        keys = [(self.random.choice(ids), self.random.choice(values)) for _ in range(row_count)]
        if self.random.random() < 0.05:
            return keys
        used_keys = {row[:2] for row in table.rows}
        return [key for key in dict.fromkeys(keys) if key not in used_keys] or keys

    def generate_copy(self, model, name, table):
        row_count, size = self.random.choice([(3000, 4), (20, 4), (200, LARGE_PAYLOAD_SIZE)])
        lines = []
        for key in self.choose_keys(model, table, row_count):
            payload = self.random.randbytes(size)
            values = [self.choose_value() for _ in table.columns]
            table.rows.append((*key, hashlib.md5(payload).hexdigest(), *values))
            fields = [*key, "\\x" + payload.hex(), *values]
            lines.append(",".join("" if value is None else str(value) for value in fields) + "\n")
        sql = f"COPY {name} FROM STDIN CSV"
        return Statement(sql, self.find_errors(model, name), len(lines), "".join(lines))

    def generate_insert(self, model, name, table):
        keys = self.choose_keys(model, table, self.random.randint(1, 3))
        table.rows += [(*key, None, *(default for _, default in table.columns)) for key in keys]
        sql = f"INSERT INTO {name} (id, part) VALUES {', '.join(map(str, keys))}"
        return Statement(sql, self.find_errors(model, name), len(keys))

    def generate_insert_select(self, model, name, table):
        source, ids = self.random.choice(TABLES), self.choose_id_range()
        offset = self.random.randrange(MAX_ID)
        rows = [(row[0] + offset, *row[1:]) for row in model.tables[source].rows if row[0] in ids]
        table.rows += rows
        columns = ", ".join([f"id + {offset}", "part", "payload", *dict(table.columns)])
        sql = f"INSERT INTO {name} SELECT {columns} FROM {source} {format_condition(ids)}"
        return Statement(sql, self.find_errors(model, name), len(rows))

    def generate_upsert(self, model, name, table):
        keys = {*self.choose_keys(model, table, 2), *(row[:2] for row in table.rows[-2:])}
        rows = {key: (*key, None, *(default for _, default in table.columns)) for key in keys}
        rows |= {
            row[:2]: (*row[:2], None, *row[3:]) if row[:2] in keys else row for row in table.rows
        }
        table.rows = list(rows.values())
        sql = f"""INSERT INTO {name} (id, part) VALUES {", ".join(map(str, sorted(keys)))}
            ON CONFLICT (id, part) DO UPDATE SET payload = NULL"""
        return Statement(sql, self.find_errors(model, name), len(keys))

    def change_rows(self, model, name, command, change_row):
        """`change_row` returns the new row, or None to delete it."""
        table, ids = model.tables[name], self.choose_id_range()
        if table.rows and self.random.random() < 0.7:
            lower = self.random.choice(table.rows)[0]
            ids = range(lower, lower + len(ids))
        changed_rows = [change_row(row) for row in table.rows if row[0] in ids]
        table.rows = [row for row in table.rows if row[0] not in ids] + [
            *filter(None, changed_rows)
        ]
        sql = f"{command} {format_condition(ids)}"
        return Statement(sql, self.find_errors(model, name), len(changed_rows))

    def generate_update(self, model, name, table):
        if not table.columns:
            return self.generate_column_change(model, name, table)
        value = self.choose_value()
        command = f"UPDATE {name} SET {table.columns[-1][0]} = {format_value(value)}"
        return self.change_rows(model, name, command, lambda row: (*row[:-1], value))

    def generate_key_update(self, model, name, table):
        shift = self.random.choice([0, 0, 0, 1])
        offset = self.random.choice([1, -1, MAX_ID // 2])
        command = f"UPDATE {name} SET id = id + {offset}, part = (part + {shift}) % 30"
        return self.change_rows(
            model, name, command, lambda row: (row[0] + offset, (row[1] + shift) % 30, *row[2:])
        )

    def generate_delete(self, model, name, table):
        return self.change_rows(model, name, f"DELETE FROM {name}", lambda row: None)

    def generate_column_change(self, model, name, table):
        """Keeps the tables' columns alike, while their IDs and initial values diverge."""
        new_name, commands = self.generate_name(), []
        action = self.random.choice(["add", "drop", "rename"]) if table.columns else "add"
        position = self.random.randrange(len(table.columns)) if table.columns else None
        for table_name, target in model.tables.items():
            if action == "add":
                default = self.choose_value()
                if self.random.random() < 0.3:
                    commands.append(f"ALTER TABLE {table_name} ADD unused text")
                    commands.append(f"ALTER TABLE {table_name} DROP unused")
                clause = f"ADD {new_name} integer DEFAULT {format_value(default)}"
                target.columns.append((new_name, default))
                target.rows = [(*row, default) for row in target.rows]
            elif action == "drop":
                old_name, _ = target.columns.pop(position)
                clause = f"DROP {old_name}"
                target.rows = [row[: 3 + position] + row[4 + position :] for row in target.rows]
                target.indexes = {k: v for k, v in target.indexes.items() if v != old_name}
            else:
                old_name, default = target.columns[position]
                clause = f"RENAME {old_name} TO {new_name}"
                target.columns[position] = (new_name, default)
                target.indexes = {
                    k: new_name if v == old_name else v for k, v in target.indexes.items()
                }
            commands.append(f"ALTER TABLE {table_name} {clause}")
        return Statement("; ".join(commands))

    def generate_index_change(self, model, name, table):
        if table.indexes and self.random.random() < 0.4:
            index = self.random.choice(sorted(table.indexes))
            del table.indexes[index]
            return Statement(f"DROP INDEX {index}")
        index = self.generate_name()
        table.indexes[index] = self.random.choice(["id", "part", *dict(table.columns)])
        return Statement(f"CREATE INDEX {index} ON {name} ({table.indexes[index]})")

    def remove_partition_rows(self, model, partition):
        archive = model.tables["archive"]
        rows = [row for row in archive.rows if self.find_partition(row[1]) == partition]
        archive.rows = [row for row in archive.rows if self.find_partition(row[1]) != partition]
        return rows

    def generate_partition_change(self, model, name, table):
        partition = self.random.randrange(PARTITION_COUNT)
        if partition not in model.partitions:
            model.partitions.add(partition)
            values = self.list_values(partition)
            bounds = f"FROM ({values.start}) TO ({values.stop})"
            bounds = f"IN {tuple(values)}" if self.method == "LIST" else bounds
            return Statement(f"ALTER TABLE archive ADD PARTITION p{partition} FOR VALUES {bounds}")
        self.remove_partition_rows(model, partition)
        action = self.random.choice(["DROP", "TRUNCATE"])
        if action == "DROP":
            model.partitions.remove(partition)
        return Statement(f"ALTER TABLE archive {action} PARTITION p{partition}")

    def generate_exchange(self, model, name, table):
        staging = model.tables["staging"]
        partition = self.choose_partition(model, staging)
        sql = f"ALTER TABLE archive EXCHANGE PARTITION p{partition} WITH TABLE staging"
        if partition not in model.partitions:
            return Statement(sql, {"42P01"})
        if any(self.find_partition(row[1]) != partition for row in staging.rows):
            if self.random.random() < 0.5:
                return Statement(sql, {"23514"})
            staging.rows = []
            return Statement("TRUNCATE staging")
        incoming_rows, staging.rows = staging.rows, self.remove_partition_rows(model, partition)
        model.tables["archive"].rows += incoming_rows
        return Statement(sql)


def format_value(value):
    return "NULL" if value is None else str(value)


def format_condition(ids):
    return f"WHERE id >= {ids.start} AND id < {ids.stop}"
