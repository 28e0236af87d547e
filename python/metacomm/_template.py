"""Makes the replacement of a Pool's worker cost a fork, and not the import of NumPy and its companions.

A worker that is replaced leaves a list of those modules. The next process of its rank imports them, and then
only forks workers, each with the next incarnation. It ends as its worker does, unless that was replaced.
"""

import contextlib
import ctypes
import faulthandler
import importlib
import json
import os
import resource
import signal
import sys
import time
import warnings
from pathlib import Path
from typing import NoReturn

from ._function.modules import ARRAY_PACKAGE_NAMES, source_finder
from ._job import PR_SET_PDEATHSIG
from ._library import library
from ._processes import fork_process

PR_SET_CHILD_SUBREAPER = 36
FORWARDED_SIGNALS = {
    signal.SIGTERM,
    signal.SIGINT,
    signal.SIGHUP,
    signal.SIGUSR1,
    signal.SIGUSR2,
    signal.SIGXCPU,
}
# The observer of a worker ends just after it.
DESCENDANT_TIMEOUT_SECONDS, POLL_SECONDS = 0.5, 0.001


def get_request_path() -> Path:
    return Path(os.environ["METACOMM_DATA_DIRECTORY"], f"python-template-{os.environ['METACOMM_RANK']}")


def write_template_request() -> None:
    """Other installed packages may not survive a fork. The environment may hold credentials."""
    names = [name for name in sys.modules if name.partition(".")[0] in ARRAY_PACKAGE_NAMES]
    request = [name for name in names if name not in source_finder.sources], sys.path, dict(os.environ)
    with contextlib.suppress(OSError, KeyError):
        get_request_path().parent.mkdir(parents=True, exist_ok=True)
        with open(os.open(get_request_path(), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
            json.dump(request, file, default=str)


def import_requested_modules() -> bool:
    """Returns False if this launch has left no request."""
    try:
        names, search_path, environment = json.loads(get_request_path().read_bytes())
        get_request_path().unlink()
    except (OSError, ValueError):
        return False
    if environment.get("METACOMM_LAUNCH") != os.environ.get("METACOMM_LAUNCH"):
        return False
    own_search_path, own_environment = list(sys.path), dict(os.environ)
    sys.path[:] = search_path
    os.environ.update(environment)
    for name in names:
        with contextlib.suppress(Exception), warnings.catch_warnings():
            warnings.simplefilter("ignore")
            importlib.import_module(name)
    sys.path[:] = own_search_path
    os.environ.clear()
    os.environ.update(own_environment)
    return True


def wait_for_worker(worker_id: int) -> tuple[int, bool]:
    """Returns its wait status, and whether a signal was forwarded to it."""
    has_signal = False
    while True:
        if (number := signal.sigwait({signal.SIGCHLD, *FORWARDED_SIGNALS})) != signal.SIGCHLD:
            os.kill(worker_id, number)
            has_signal = True
        while (child := os.waitpid(-1, os.WNOHANG))[0] != 0:
            if child[0] == worker_id:
                return child[1], has_signal


def wait_for_descendants() -> bool:
    """Returns False if some go on. The agent kills those when this process has ended."""
    deadline = time.monotonic() + DESCENDANT_TIMEOUT_SECONDS
    try:
        while os.waitpid(-1, os.WNOHANG)[0] != 0 or time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)
    except ChildProcessError:
        return True
    return False


def exit_with_status(status: int) -> NoReturn:
    if os.WIFSIGNALED(status):
        faulthandler.disable()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        with contextlib.suppress(OSError):  # SIGKILL has no handler.
            signal.signal(os.WTERMSIG(status), signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [os.WTERMSIG(status)])
        signal.raise_signal(os.WTERMSIG(status))
    os._exit(os.WEXITSTATUS(status))


def serve_as_template() -> None:
    """Returns in each worker: in this process, if its predecessor was not replaced."""
    if not get_request_path().exists():
        return
    # Threads that a library starts at its import inherit the mask.
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD, *FORWARDED_SIGNALS})
    set_process_option = ctypes.CDLL(None).prctl
    if import_requested_modules():
        library.mc_python_attach_record()
        set_process_option(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
        while (worker_id := fork_process()) != 0:
            status, has_signal = wait_for_worker(worker_id)
            is_replaced = status == 0 and not has_signal and import_requested_modules()
            if not (is_replaced and wait_for_descendants() and library.mc_python_begin_successor()):
                exit_with_status(status)
            os.environ["METACOMM_INCARNATION"] = str(int(os.environ["METACOMM_INCARNATION"]) + 1)
        set_process_option(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
