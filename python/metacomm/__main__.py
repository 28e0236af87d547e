"""The `metacomm` command of the wheel."""

import os
import sys

from ._library import COMMAND_PATH


def run_command() -> None:
    os.execv(COMMAND_PATH, [COMMAND_PATH, *sys.argv[1:]])


if __name__ == "__main__":
    run_command()
