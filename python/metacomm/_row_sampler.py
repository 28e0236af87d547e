"""Goes on repeating random saved rows of metacomm.map in the script's copy, while the job runs.

A setting in an installed package, or in the heap of a compiled library, may affect only a few rows.
"""

import contextlib
import os
import random
import threading
from pathlib import Path
from typing import Any

from . import _worker
from ._function.loading import load_pickle
from ._function.unpacking import unpack_function
from ._library import Client
from ._new_interpreter import call_in_new_interpreter
from ._script_check import ScriptCheck
from .errors import Error

# They find a setting that affects 0.15% of the rows with a probability of 99%.
MAX_ROW_COUNT = 3000
POLL_SECONDS = 1
IDLE_NICENESS = 19


def execute_like_worker(header: Any, function: bytes, shared_inputs: bytes, row: bytes) -> tuple[Any, bytes]:
    return _worker.execute_row(header, unpack_function(load_pickle(function)), shared_inputs, row)


class RowSampler:
    """Takes over the copy of a ScriptCheck that has passed. That runs only on an idle processor."""

    def __init__(self, check: ScriptCheck, checked_row: int) -> None:
        self.check, self.client = check, Client(check.session.output_directory)
        row_count, self.generator = check.call.header["row_count"], random.Random()
        self.pending_rows = set(self.generator.sample(range(row_count), min(row_count, MAX_ROW_COUNT))) - {
            checked_row
        }
        self.refusal: dict[str, Any] | None = None  # The verdict.
        self.is_stopped = threading.Event()
        self.connection_lock = threading.Lock()
        assert check.child_id is not None
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, check.child_id, IDLE_NICENESS)
            # The copy has a session of its own, which the kernel may schedule as a group.
            Path(f"/proc/{check.child_id}/autogroup").write_text(str(IDLE_NICENESS))
        threading.Thread(target=self.check_rows, name="metacomm.map", daemon=True).start()

    def check_rows(self) -> None:
        # The call itself reports or repairs an unreadable log.
        with contextlib.suppress(Error, OSError):
            saved_rows: list[int] = []
            while self.pending_rows and not self.is_stopped.wait(0 if saved_rows else POLL_SECONDS):
                saved_rows = self.client.send_request("select_saved_units", unit_ids=list(self.pending_rows))[
                    0
                ]
                if saved_rows and not self.check_row(self.generator.choice(saved_rows)):
                    return

    def begin_check(self, row_index: int) -> tuple[Any, bytearray]:
        header, parts = self.check.call
        return self.client.send_request(
            "begin_check", parts, call=header, unit_id=row_index, row_index=row_index
        )

    def check_row(self, row_index: int) -> bool:
        """Returns whether to go on."""
        self.pending_rows.remove(row_index)
        reply, row = self.begin_check(row_index)
        with self.connection_lock:
            if self.is_stopped.is_set():
                return False
            verdict = self.check.reach_verdict(
                self.client, reply, row, self.is_stopped.is_set, has_timeout=False
            )
        if (
            verdict.get("is_refused")
            and not self.is_stopped.is_set()
            and self.is_reproduced_by_import(row_index)
        ):
            self.refusal = verdict
        return self.check.is_repeatable and not verdict.get("changed_numbers")

    def is_reproduced_by_import(self, row_index: int) -> bool:
        """Otherwise the saved value is a rare random outcome, or the rounding of another site."""
        call, session = self.check.call, self.check.session
        arguments = call.header, call.parts[0], session.shared_inputs, bytes(self.begin_check(row_index)[1])
        result = call_in_new_interpreter(session.functions.job_state, execute_like_worker, *arguments)
        return self.client.send_request("continue_check", result)[0].get("changed_numbers") == ""

    def stop(self) -> None:
        """Afterwards the check may be closed. The thread may end later."""
        self.is_stopped.set()
        self.check.kill_child()
        with self.connection_lock:
            pass
