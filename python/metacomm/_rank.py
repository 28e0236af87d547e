"""The program of every rank of a job that metacomm.map or a Pool has started."""

import ctypes
import faulthandler
import os
import sys

from ._job import HASH_SEED_VARIABLE
from ._library import ERROR_UNIT_FAILED, SUCCESS, library

# An idle Pool releases its hosts after this time. Its next call starts the job again.
IDLE_SECONDS = float(os.environ.get("METACOMM_POOL_IDLE_SECONDS", "600"))


def run_rank() -> int:
    faulthandler.enable()
    if os.environ["METACOMM_RANK"] != "0":
        if not HASH_SEED_VARIABLE.keys() <= os.environ.keys():  # A site's command_prefix has removed it.
            os.execve(sys.executable, sys.orig_argv, HASH_SEED_VARIABLE | dict(os.environ))
        from ._template import serve_as_template
        from ._worker import run_worker

        serve_as_template()
        run_worker(runs_script=False)
    status = library.mc_python_run_master(ctypes.c_double(IDLE_SECONDS))
    if status not in (SUCCESS, ERROR_UNIT_FAILED):
        print(library.mc_get_last_error().decode(errors="replace"), file=sys.stderr)
    return status
