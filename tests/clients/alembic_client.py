"""Autogenerates, applies and reverts Alembic revisions in the working directory, and prints their
operations and the rows. Connects by the PG* variables."""

import contextlib
import sys
from pathlib import Path

import sqlalchemy as sa
from alembic import command
from alembic.config import Config
from sqlalchemy.dialects.postgresql import JSONB

ENVIRONMENT = """
from alembic import context
with context.config.attributes["engine"].begin() as connection:
    context.configure(connection=connection, target_metadata=context.config.attributes["metadata"])
    context.run_migrations()
"""

engine = sa.create_engine("postgresql+psycopg2://")
config = Config("alembic.ini", attributes={"engine": engine}, stdout=sys.stderr)


def migrate_to(revision, *elements):
    metadata = config.attributes["metadata"] = sa.MetaData()
    table = sa.Table("payments", metadata, sa.Column("id", sa.Integer, primary_key=True), *elements)
    with contextlib.redirect_stdout(sys.stderr):
        script = command.revision(config, autogenerate=True, rev_id=revision)
    print(Path(script.path).read_text().partition("def upgrade")[2])
    command.upgrade(config, "head")
    command.check(config)
    with engine.begin() as connection:
        connection.execute(table.insert(), {"reference": revision, "amount": 5})
        print(connection.execute(table.select().order_by("id")).all())


with contextlib.redirect_stdout(sys.stderr):
    command.init(Config("alembic.ini"), "migrations")
Path("migrations/env.py").write_text(ENVIRONMENT)
migrate_to(
    "first",
    sa.Column("reference", sa.String(16), unique=True),
    sa.Column("amount", sa.Numeric(10, 2)),
    sa.Column("obsolete", sa.Date, index=True),
)
migrate_to(
    "second",
    sa.Column("reference", sa.String(64), index=True),
    sa.Column("amount", sa.Numeric(14, 2), nullable=False, comment="Gross"),
    sa.Column("details", JSONB, server_default="{}", nullable=False),
    sa.UniqueConstraint("reference", "amount", name="one_payment"),
)
command.downgrade(config, "base")
print(sa.inspect(engine).get_table_names())
