"""Units that use one file get a serial loop's results, and other units still run in parallel."""

import pytest

SCRIPT = """
    import logging, pathlib, re, shutil, signal, subprocess, tempfile

    def run_command(command, **options):
        return subprocess.check_output(command, shell=True, **options)

    def write_file(path, value):
        pathlib.Path(path).write_text(str(value))

    def simulate(index):
        open(f"started-{{index}}", "a").close()
        while not os.path.exists(f"started-{{1 - index}}"):
            time.sleep(0.01)
        {body}

    print(metacomm.map(simulate, {{"index": [0, 1]}}, output="output", workers=2)["value"][:].tolist())
"""


def run_units(run_script, statements):
    return run_script(SCRIPT.format(body="\n        ".join(statements)))


# The sleeps only make the race certain where there is no lock. The expected results do not depend on them.
SHARING_FUNCTIONS = {
    "input file": ["write_file('in', index)", "time.sleep(0.5)", "return int(open('in').read())"],
    "computed path": [
        "write_file(path := os.path.abspath('model/' + 'in'.upper()), index)",
        "return int(run_command('sleep 0.5; cat ' + path))",
    ],
    "output of a program": [
        "run_command(f'echo {index} >out.txt; sleep 0.5')",
        "return int(open('out.txt').read())",
    ],
    "removed output in a directory": [
        "run_command(f'echo {index} > out.txt; sleep 0.5', cwd='model')",
        "value = int(open('model/out.txt').read())",
        "os.remove('model/out.txt')",
        "return value",
    ],
    "rewritten output": [
        "run_command(f'echo {index} > out.txt; sleep 0.5')",
        "value = int(open('out.txt').read())",
        "write_file('out.txt', value)",
        "return value",
    ],
    "edit in place": [
        "time.sleep(0.2 * index)",
        "text = open('model/in').read()",
        "with open('model/in', 'w') as file:",
        "    time.sleep(0.5)",
        "    file.write(re.sub('[0-9]', str(index), text))",
        "return int(open('model/in').read())",
    ],
    "opposite order": [
        "for name in ['a', 'b'][:: 1 - 2 * index]:",
        "    write_file(name, index)",
        "    time.sleep(0.3)",
        "return (int(open('a').read()) + int(open('b').read())) / 2",
    ],
    "replaced directory": [
        "shutil.rmtree('run', ignore_errors=True)",
        "shutil.copytree('model', 'run')",
        "open('run/in', 'a').write(str(index))",
        "time.sleep(0.5)",
        "return int(open('run/in').read()) - 70",
    ],
}


@pytest.mark.parametrize("name", SHARING_FUNCTIONS)
def test_units_that_share_a_file_get_their_own_values(workspace, run_script, name):
    (workspace.directory / "model").mkdir()
    workspace.write_file("model/in", "7")
    assert run_units(run_script, SHARING_FUNCTIONS[name]).stdout in ("[0, 1]\n", "[0.0, 1.0]\n")
    assert not (workspace.directory / ".metacomm-locks").exists()


def test_waiting_for_a_file_is_reported(run_script):
    statements = [
        "write_file('in', index)",
        "while not os.path.getsize('.metacomm-' + 'LOCKS'.lower()):",
        "    time.sleep(0.01)",
        "return index",
    ]
    assert "/in, so they run one at a time" in run_units(run_script, statements).stderr


@pytest.mark.parametrize("statement", ["open('in', 'w').close()", "os.system('echo 1 > out.txt')"])
def test_shared_file_without_locks_between_hosts_is_refused(run_script, statement):
    """Each guard stands for the worker of one host. POSIX locks do not conflict within a process."""
    run_script(f"""
        import pytest, socket
        from metacomm._file_locks import guard

        guard.has_host_local_locks = lambda directory: True
        first_guard, second_guard = guard.FileGuard(), guard.FileGuard()
        second_guard.prepare_call([os.path.abspath("out.txt")], True)

        def write_file(row):
            {statement}

        def run_second_host(row):
            open("in", "w").close()
            first_guard.is_auditing, socket.gethostname = False, lambda: "second-host"
            with pytest.raises(RuntimeError, match="without locks between hosts"):
                second_guard.call_function(write_file, b"other row")

        first_guard.call_function(run_second_host, b"row")
        second_guard.call_function(lambda row: open("in", "w").close(), b"other row")
        assert not [name for name in os.listdir() if os.path.islink(name)]
    """)


def test_stopped_worker_does_not_keep_its_locks(run_script):
    statements = [
        "write_file('in', index)",
        "if not os.path.exists('stopped'):",
        "    os.mkdir('stopped')",
        "    os.kill(os.getpid(), signal.SIGSTOP)",
        "return int(open('in').read())",
    ]
    assert run_units(run_script, statements).stdout == "[0, 1]\n"


@pytest.mark.parametrize(
    ("expression", "expected_count"),
    [("tempfile.mkstemp(dir='.')[1]", 1), ("run_command('mktemp -p .', text=True).strip()", 4)],
)
def test_edit_of_a_new_file_by_the_units_own_program_ends(run_script, expression, expected_count):
    statements = [
        "open(f'executions-{index}-{os.getpid()}', 'a').write('x')",
        f"open(path := {expression}).read()",
        "run_command('echo 1 > ' + path)",
        "os.remove(path)",
        "return os.path.getsize(f'executions-{index}-{os.getpid()}')",
    ]
    assert run_units(run_script, statements).stdout == f"{[expected_count] * 2}\n"


def test_units_with_their_own_files_run_in_parallel(workspace, run_script):
    workspace.write_file("rain.txt", "0")
    statements = [
        "logging.basicConfig(filename='model.log', filemode='w')",
        "open('trace', 'a').write('line')",
        "write_file(f'in-{index}', open('rain.txt').read())",
        "run_command('echo line >> shell.log')",
        "with tempfile.TemporaryDirectory() as directory, tempfile.NamedTemporaryFile('w', dir='.'):",
        "    write_file(directory + '/in', index)",
        "    run_command('cat in > out.txt', cwd=directory)",
        "    write_file(f'ended-{index}', '')",
        "    while not os.path.exists(f'ended-{1 - index}'):",
        "        time.sleep(0.01)",
        "    return int(open(directory + '/out.txt').read())",
    ]
    completed = run_units(run_script, statements)
    assert completed.stdout == "[0, 1]\n" and "one at a time" not in completed.stderr
