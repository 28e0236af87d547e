"""Checks the source layout against docs/architecture.md."""

import ast
import graphlib
import re

from harness import SOURCE_DIRECTORY

# These files of src/ read or describe a format of an earlier release.
OLD_FORMAT_READERS = {
    "bindings/python/stored_call.h",
    "ensemble/checkpoint/checkpoint_inputs.cc",
    "ensemble/input/input_spool.cc",
    "ensemble/observer/input_file_monitor.h",
    "ensemble/protocol/checkpoint_messages.h",
    "export/run_results.cc",
    "launcher/config/store_locations.cc",
    "launcher/ownership/run_selection.cc",
    "launcher/takeover/holder_directory.cc",
    "result_log/reader/stored_runs.cc",
    "result_log/state/context_history.h",
    "result_log/state/final_results.h",
    "result_log/state/log_lineage.cc",
    "result_log/state/record_type.h",
    "spool/spool.h",
    "study/definition/stage_identity.cc",
    "table/input/logged_table.h",
    "table/input/table_job.cc",
    "table/input/table_job.h",
    "table/member/checkpoint_archive.cc",
    "table/member/checkpoint_archive.h",
    "table/member/staging/file_cache.cc",
    "wire/directory_layout.h",
    "wire/job_description.h",
    "wire/result_batch.h",
    "wire/result_cost.h",
    "wire/run_identity.cc",
}
# These still have a second code path for an earlier release's run (journal/upgrade.md). Do not add any.
OLD_RELEASE_CODE_PATHS = {
    "bindings/python/call_files.h",
    "bindings/python/call_master.cc",
    "bindings/python/call_matcher.h",
    "bindings/python/call_store.h",
    "bindings/python/call_worker.cc",
    "ensemble/ensemble.h",
    "ensemble/master/contexts/failed_contexts.h",
    "ensemble/master/experiment_guard.cc",
    "ensemble/master/generations/input_hasher.cc",
    "ensemble/master/input_file_guard.cc",
    "ensemble/master/input_file_guard.h",
    "ensemble/master/job_reconciliation.cc",
    "ensemble/observer/logged_inputs.h",
    "study/planner/finality_planner.cc",
    "study/planner/member_tracker.cc",
    "table/member/table_resume.cc",
    "table/member/table_setup.cc",
    "table/output/output_declaration.h",
}
# These include a header of src/upgrade/.
UPGRADE_CALLERS = {
    "bindings/python/call_client.cc",
    "bindings/python/call_files.cc",
    "ensemble/master/experiment_guard.cc",
    "ensemble/master/generations/revision_checker.cc",
    "ensemble/master/input_file_guard.cc",
    "ensemble/master/requested_steering.cc",
    "ensemble/master/result_type_selector.cc",
    "launcher/config/placement.cc",
    "launcher/takeover/command_queue.cc",
    "table/member/table_resume.cc",
}


def get_documented_directories():
    text = (SOURCE_DIRECTORY / "docs/architecture.md").read_text()
    return re.findall(r"^\| `src/(\w+)/`", text, re.MULTILINE)


def test_every_source_directory_is_documented():
    directories = {path.name for path in (SOURCE_DIRECTORY / "src").iterdir() if path.is_dir()}
    assert directories == set(get_documented_directories())


def test_every_subdirectory_is_documented():
    text = (SOURCE_DIRECTORY / "docs/architecture.md").read_text()
    for directory, contents in re.findall(r"^\| `src/(\w+)/` (.*)", text, re.MULTILINE):
        paths = (SOURCE_DIRECTORY / "src" / directory).iterdir()
        names = {path.name for path in paths if path.is_dir() and path.name != "testdata"}
        assert names == set(re.findall(r"`(\w+)/`", contents)), directory


def test_links_between_documents_are_valid():
    broken_links = []
    for path in [*SOURCE_DIRECTORY.glob("*.md"), *(SOURCE_DIRECTORY / "docs").rglob("*.md")]:
        for name, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", path.read_text()):
            target = path.parent / name if name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{path.name}: {name}#{anchor}")
    assert broken_links == []


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_directories_depend_only_on_earlier_ones():
    order = get_documented_directories()
    violations = []
    for index, directory in enumerate(order):
        for path in (SOURCE_DIRECTORY / "src" / directory).rglob("*"):
            if path.suffix in (".h", ".cc") and not path.stem.endswith(("_test", "_fuzz")):
                included = set(re.findall(r'^#include "(\w+)/', path.read_text(), re.MULTILINE))
                violations += [f"{path} includes {name}/" for name in included & set(order[index + 1 :])]
    assert violations == []


def test_subdirectories_of_the_launcher_have_no_cycle():
    sorter = graphlib.TopologicalSorter()
    for path in SOURCE_DIRECTORY.glob("src/launcher/*/*"):
        included = set(re.findall(r'^#include "launcher/(\w+)/', path.read_text(), re.MULTILINE))
        sorter.add(path.parent.name, *(included - {path.parent.name}))
    assert set(sorter.static_order()) == {path.name for path in SOURCE_DIRECTORY.glob("src/launcher/*/")}


def test_python_package_has_no_import_cycle():
    root, imports = SOURCE_DIRECTORY / "python/metacomm", {}
    for path in root.rglob("*.py"):
        imports[path] = set()
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.ImportFrom) and node.level > 0:
                for name in [node.module] if node.module else [alias.name for alias in node.names]:
                    target = path.parents[node.level - 1] / name.replace(".", "/")
                    imports[path].add(
                        target / "__init__.py" if target.is_dir() else target.with_suffix(".py")
                    )
    assert set().union(*imports.values()) <= imports.keys()
    graphlib.TopologicalSorter(imports).prepare()


def find_sources_outside_upgrade(pattern):
    """Returns the paths, relative to src/, of the files other than tests that match `pattern`."""
    root = SOURCE_DIRECTORY / "src"
    return {
        str(path.relative_to(root))
        for path in root.rglob("*")
        if path.suffix in (".h", ".cc")
        and not path.stem.endswith(("_test", "_fuzz"))
        and not path.is_relative_to(root / "upgrade")
        # A phrase may span two lines of a comment.
        and re.search(pattern, re.sub(r"\n\s*//", "", path.read_text()))
    }


def test_only_listed_files_name_an_earlier_release():
    pattern = r"(?<![\d.])0\.[1-9]\.\d(?!\.?\d)|[Rr]eleases? 0\.\d|[Ee]arlier release|Legacy|legacy_|_legacy"
    assert find_sources_outside_upgrade(pattern) == OLD_FORMAT_READERS | OLD_RELEASE_CODE_PATHS


def test_only_listed_files_call_the_upgrade_module():
    assert find_sources_outside_upgrade('#include "upgrade/') == UPGRADE_CALLERS
