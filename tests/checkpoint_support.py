"""Shared by the tests of checkpoints."""

from harness import wait_until


def write_configuration(workspace, worker_count=1, **settings):
    settings = {"checkpoint_interval": "50ms", "max_attempts": 1} | settings
    return workspace.write_configuration(
        [{"name": "local", "workers": worker_count, "abi": "ppc32"}], **settings
    )


def list_checkpoint_files(workspace):
    return sorted(workspace.directory.glob("output/gateways/*/checkpoints/*"))


def read_checkpoints(workspace):
    """Returns the bytes of each complete checkpoint that a gateway has. Its header is written last."""
    contents = []
    for path in list_checkpoint_files(workspace):
        try:
            contents.append(path.read_bytes())
        except FileNotFoundError:
            continue
    return [content for content in contents if any(content[:128])]


def wait_for_checkpoint(workspace, text=b""):
    """Waits for a checkpoint that contains `text`."""
    wait_until(
        lambda: any(text in content for content in read_checkpoints(workspace)), description="a checkpoint"
    )


def wait_for_trace(workspace, word_count):
    """Returns the words of the file `trace`, once it has that many."""
    path = workspace.directory / "trace"
    wait_until(
        lambda: path.exists() and len(path.read_text().split()) >= word_count, description="an attempt"
    )
    return path.read_text().split()
