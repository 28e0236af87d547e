"""Prints how the table run in ./out violates the rule of common.sh, or nothing if it obeys it.

Arguments: EXIT_STATUS FIELD EXPECTED [CAUSE_PATTERN]. The standard error of the run is in ./stderr.
"""

import csv
import decimal
import io
import json
import os
import re
import subprocess
import sys

# Messages that do not count as a refusal of the input, whatever else they contain.
USAGE_ERROR_PATTERN = (
    r"not expected|Run with --help|expected KEY=VALUE|unknown (key|option|format|type)"
    r"|expected the element type"
)
CRASH_PATTERN = r"killed by signal|terminate called|check failed|bad_alloc|worker (died|crashed)"
# Admits the rounding of a decimal to an extended-precision type, but not the loss of a digit to a double.
RELATIVE_TOLERANCE = decimal.Decimal("1e-18")


def read_command_output(*arguments):
    return subprocess.run(["metacomm", *arguments], capture_output=True, text=True, errors="replace").stdout


def shorten_text(text):
    text = " ".join(text.split())
    return text if len(text) <= 160 else text[:160] + "..."


def is_same_value(actual, expected):
    if actual == expected:
        return True
    try:
        difference = abs(decimal.Decimal(actual) - decimal.Decimal(expected))
        return difference <= RELATIVE_TOLERANCE * abs(decimal.Decimal(expected))
    except decimal.InvalidOperation:
        return False


def get_field_values(row, field):
    cells = [cell for name, cell in row.items() if name == field or name.startswith(field + "[")]
    return " ".join(cells).split()


def find_message_problem(description, message, cause_pattern):
    """Returns why `message`, of a refusal or a failed member, is not acceptable, or None."""
    message = message.replace(os.getcwd(), ".")
    if cause_pattern is None:
        return f"{description}: {shorten_text(message)}"
    if re.search(f"{USAGE_ERROR_PATTERN}|{CRASH_PATTERN}", message, re.IGNORECASE):
        return f"{description} by a usage error or a crash: {shorten_text(message)}"
    if not re.search(cause_pattern, message, re.IGNORECASE):
        return f"{description}, but the message does not match /{cause_pattern}/: {shorten_text(message)}"
    return None


def find_member_problem(row, field, expected, cause_pattern):
    if row["status"] != "saved":
        summary = row["error"].split("\n--- ")[0]  # Without the quoted output of the member.
        return find_message_problem(f"member {row['unit_id']} failed", summary, cause_pattern)
    actual_values, expected_values = get_field_values(row, field), expected.split()
    if (
        expected != "none"
        and len(actual_values) == len(expected_values)
        and all(map(is_same_value, actual_values, expected_values))
    ):
        return None
    expectation = "a refusal or a failed member" if expected == "none" else f"[{expected}]"
    return f"member {row['unit_id']} saved [{shorten_text(' '.join(actual_values))}], expected {expectation}"


def find_run_problem(exit_status, field, expected, cause_pattern=None):
    with open("stderr", errors="replace") as file:
        message = "".join(line for line in file if not line.startswith("metacomm: warning"))
    if exit_status == "2":
        return find_message_problem("the run was refused", message, cause_pattern)
    if exit_status not in ("0", "1"):
        return f"exit status {exit_status}: {shorten_text(message)}"
    csv.field_size_limit(sys.maxsize)
    rows = list(csv.DictReader(io.StringIO(read_command_output("export", "out", "--raw-text"))))
    expectations = expected.split("|") if expected != "none" else ["none"] * max(len(rows), 1)
    if len(rows) != len(expectations):
        return f"{len(rows)} members have an outcome, expected {len(expectations)}"
    problems = [
        problem
        for row, expectation in zip(rows, expectations, strict=False)
        if (problem := find_member_problem(row, field, expectation, cause_pattern))
    ]
    if problems:
        return problems[0] + (f" ({len(problems)} of {len(rows)} members)" if len(rows) > 1 else "")
    failed_count = sum(row["status"] != "saved" for row in rows)
    if (exit_status == "1") != (failed_count > 0):
        return f"exit status {exit_status} with {failed_count} failed members"
    if (
        failed_count > 0
        and json.loads(read_command_output("status", "out", "--json"))["worker_death_count"] > 0
    ):
        return "a member failed, and a worker died"
    return None


if __name__ == "__main__":
    print(find_run_problem(*sys.argv[1:]) or "")
