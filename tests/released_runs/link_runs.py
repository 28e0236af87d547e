"""Table runs whose inputs have a link to a directory around it.

In tests/: python3 -m released_runs.link_runs VERSION PREFIX_OF_THE_RELEASE
"""

import os
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Job, Workspace

# The options and the arguments with which a member gets the directory `model`.
FORMS = {
    "input": (["--input", "{directory}:model"], []),
    "shared_input": (["--shared-input", "model"], []),
    "cell": ([], ["{directory}"]),
}


def get_archive_path(release: str) -> Path:
    return Path(__file__).parent / release / "links.tar.xz"


def run_linked_table(
    workspace: Workspace, form: str, row_count: int, rain: int = 7, expected_status: int = 0
) -> Job:
    # Release 0.3.0 identifies the files of --input by their times.
    os.utime(workspace.write_file("model/rain", str(rain)), (rain, rain))
    link = workspace.directory / "model/basin/parent"
    if not link.is_symlink():
        link.parent.mkdir()
        link.symlink_to("..")
    workspace.write_file("table.csv", "x,directory\n" + "".join(f"{x},model\n" for x in range(row_count)))
    options, arguments = FORMS[form]
    command = ["sh", "-c", "cat model/basin/parent/rain", "{x}", *arguments]
    options = ["--workers", "1", "--table", "table.csv", "--append", *options]
    return workspace.run_job(*command, output=form, options=options, expected_status=expected_status)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        tarfile.open(get_archive_path(sys.argv[1]), "w:xz") as archive,
    ):
        for name in FORMS:
            archive.add(
                run_linked_table(Workspace(Path(sys.argv[2]), Path(directory)), name, 2).output_directory,
                name,
            )
