"""Generates, applies and reverts Django migrations in the working directory, and prints the
schema and rows in between. Connects by the PG* variables."""

import os
import subprocess
import sys
from pathlib import Path

APPS = [f"django.contrib.{name}" for name in ("contenttypes", "auth", "sessions", "sites")]
APPS.append("billing")
DATABASE = {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}
FIRST_MODEL = """
    number = models.CharField(max_length=16, unique=True)
    issued_on = models.DateField(db_index=True)
    total = models.DecimalField(max_digits=10, decimal_places=2)
    note = models.TextField(null=True)
    obsolete = models.BooleanField(default=False)
"""
SECOND_MODEL = """
    number = models.CharField(max_length=32, unique=True)
    issued_on = models.DateField()
    total = models.DecimalField(max_digits=14, decimal_places=2, db_comment="Gross")
    note = models.TextField(default="none")
    details = models.JSONField(default=dict)
    issuer = models.ForeignKey("auth.User", null=True, on_delete=models.PROTECT)
    reminders = models.PositiveIntegerField(default=0)

    class Meta:
        unique_together = [("issued_on", "number")]
        indexes = [models.Index(fields=["total"], name="by_total")]
        constraints = [models.CheckConstraint(condition=models.Q(total__gte=0), name="positive")]
"""


def run_command(*arguments):
    command = [sys.executable, "-B", "-m", "django", *arguments, "--settings=settings"]
    subprocess.run(command, check=True)


def migrate_to(model, code):
    header = "from django.db import models\nclass Invoice(models.Model):"
    Path("billing/models.py").write_text(header + model)
    run_command("makemigrations", "billing", "--name=change", "--no-input")
    run_command("migrate")
    run_command("shell", "--command", code)
    run_command("inspectdb")


Path("billing").mkdir()
Path("settings.py").write_text(
    f"INSTALLED_APPS = {APPS}\nDATABASES = {dict(default=DATABASE)}\n"
    "DEFAULT_AUTO_FIELD = 'django.db.models.BigAutoField'"
)
migrate_to(FIRST_MODEL, "Invoice.objects.create(number='A-1', issued_on='2026-01-31', total=5)")
migrate_to(SECOND_MODEL, "print(list(Invoice.objects.values()))")
for app in reversed(APPS):
    run_command("migrate", app.split(".")[-1], "zero")
