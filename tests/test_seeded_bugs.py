"""The patches of check_seeded_bugs.py and check_disabled_rules.py, two slow scripts, still apply."""

import pytest
from harness import SOURCE_DIRECTORY
from scheduling import check_disabled_rules
from simulation.check_seeded_bugs import BUGS, seed_bug


@pytest.mark.parametrize(
    ("path", "original", "replacement"),
    [pytest.param(*bug[1:], id=bug[0]) for bug in BUGS + check_disabled_rules.BUGS],
)
def test_patch_changes_its_source_file(path, original, replacement):
    source = (SOURCE_DIRECTORY / "src" / path).read_text()
    assert seed_bug(source, original, replacement) != source
