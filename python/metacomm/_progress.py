"""The progress bar."""

import datetime
import sys
import time

BAR_WIDTH = 24


class ProgressBar:
    """Redraws one line on a terminal or in a notebook. Elsewhere it writes lines, ever more rarely."""

    def __init__(self, unit_count: int) -> None:
        self.unit_count = unit_count
        self.start_time = time.monotonic()
        self.next_time = self.start_time + 0.5
        self.first_sample: tuple[float, int] | None = None
        self.redraws_line = sys.stderr.isatty() or "ipykernel" in sys.modules
        self.line_width = 0

    def format_line(self, saved_count: int, failed_count: int, now: float) -> str:
        done_count = saved_count + failed_count
        bar = "#" * (BAR_WIDTH * done_count // self.unit_count)
        line = f"[{bar:{BAR_WIDTH}}] {saved_count}/{self.unit_count} saved"
        line += f", {failed_count} failed" if failed_count else ""
        first_time, first_count = self.first_sample or (now, done_count)
        if done_count > first_count:
            rate = (done_count - first_count) / (now - first_time)
            remaining_time = datetime.timedelta(seconds=round((self.unit_count - done_count) / rate))
            line += f", {rate:,.{0 if rate >= 100 else 2}f}/s, {remaining_time} left"
        return line

    def update(self, saved_count: int, failed_count: int, has_ended: bool) -> None:
        now = time.monotonic()
        self.first_sample = self.first_sample or (now, saved_count + failed_count)
        if now < self.next_time and not (has_ended and self.line_width):
            return
        self.next_time = now + (0.25 if self.redraws_line else min(max((now - self.start_time) / 10, 2), 60))
        line = self.format_line(saved_count, failed_count, now)
        sys.stderr.write(f"\r{line:{self.line_width}}" if self.redraws_line else line + "\n")
        sys.stderr.flush()
        self.line_width = len(line)

    def close(self) -> None:
        if self.redraws_line and self.line_width:
            sys.stderr.write("\n")
