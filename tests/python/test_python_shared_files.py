"""Units that would read each other's files are refused, and other units run in parallel."""

import pytest

SCRIPT = """
    import fcntl, logging, pathlib, shutil, sqlite3, subprocess, tempfile

    def run_command(command, **options):
        return subprocess.check_output(command, shell=True, **options)

    def write_file(path, value):
        pathlib.Path(path).write_text(str(value))

    def wait_for_other(index, stage="started"):
        open(f"{{stage}}-{{index}}", "a").close()
        while not os.path.exists(f"{{stage}}-{{1 - index}}"):
            time.sleep(0.01)

    def simulate(index):
        {body}

    print(metacomm.map(simulate, {{"index": [0, 1]}}, output="output", workers=2)["value"][:].tolist())
"""
SHARING_FUNCTIONS = {
    "input file": ["write_file('in', index)", "wait_for_other(index)", "return int(open('in').read())"],
    "input of a program": [
        "write_file('in', index)",
        "wait_for_other(index)",
        "return int(run_command('cat in'))",
    ],
    "removed output": [
        "run_command(f'echo {index} > in')",
        "wait_for_other(index)",
        "value = int(open('in').read())",
        "os.remove('in')",
        "return value",
    ],
    "one descriptor": [
        "os.pwrite(descriptor := os.open('in', os.O_RDWR | os.O_CREAT), b'%d' % index, 0)",
        "wait_for_other(index)",
        "return int(os.pread(descriptor, 1, 0))",
    ],
    "rewritten output": [
        "run_command(f'echo {index} > in')",
        "wait_for_other(index)",
        "write_file('in', text := open('in').read())",
        "return text",
    ],
    "edit in place": [
        "text = open('model/in').read()",
        "wait_for_other(index, 'read')",
        "write_file('model/in', text.replace('7', str(index)))",
        "wait_for_other(index)",
        "return int(open('model/in').read())",
    ],
    "opposite order": [
        "for stage, path in enumerate(['in', 'model/in'][:: 1 - 2 * index]):",
        "    write_file(path, index)",
        "    wait_for_other(index, stage)",
        "return (int(open('in').read()) + int(open('model/in').read())) / 2",
    ],
    "replaced directory": [
        "if index == 1: wait_for_other(index, 'copied')",
        "shutil.rmtree('run', ignore_errors=True)",
        "shutil.copytree('model', 'run')",
        "open('run/in', 'a').write(str(index))",
        "if index == 0: wait_for_other(index, 'copied')",
        "wait_for_other(index)",
        "return int(open('run/in').read()) - 70",
    ],
    "renamed directory": [
        "write_file((directory := tempfile.mkdtemp(dir='.')) + '/in', index)",
        "if index == 1: wait_for_other(index, 'renamed')",
        "shutil.rmtree('run', ignore_errors=True)",
        "os.rename(directory, 'run')",
        "if index == 0: wait_for_other(index, 'renamed')",
        "wait_for_other(index)",
        "return int(open('run/in').read())",
    ],
}


def run_units(run_script, statements, **options):
    return run_script(SCRIPT.format(body="\n        ".join(statements)), **options)


@pytest.mark.parametrize("name", SHARING_FUNCTIONS)
def test_units_that_read_back_one_file_are_refused(workspace, run_script, name):
    workspace.write_file("model/in", "7")
    errors = run_units(run_script, SHARING_FUNCTIONS[name], expected_status=1).stderr
    assert "RefusedError" in errors and "/in and read it back" in errors


def test_logs_databases_locks_and_own_files_run_and_resume(workspace, run_script):
    workspace.write_file("rain.txt", "0")
    workspace.write_file("array", "..")
    statements = [
        "logging.basicConfig(filename='model.log', filemode='w')",
        "open('trace', 'a').write('line')",
        "write_file(f'in-{index}', open('rain.txt').read())",
        "run_command('echo line >> shell.log')",
        "with open('last.png', 'w+b', buffering=0) as picture:",
        "    picture.write(b'picture')",
        "numpy.memmap('array', mode='r+')[index] = 48 + index",
        "database = sqlite3.connect('runs.db', timeout=60, isolation_level=None)",
        "database.execute('create table if not exists runs (value)')",
        "with tempfile.TemporaryDirectory() as directory, tempfile.NamedTemporaryFile('w', dir='.'):",
        "    write_file(directory + '/in', index)",
        "    run_command('cat in > out.txt', cwd=directory)",
        "    for _ in range(2):",
        "        database.execute('insert into runs values (?)', [index])",
        "        with open('count.lock', 'w') as lock:",
        "            fcntl.flock(lock, fcntl.LOCK_EX)",
        "            write_file('count', os.path.exists('count') and len(open('count').read()))",
        "        wait_for_other(index)",
        "    return int(open(directory + '/out.txt').read())",
    ]
    assert run_units(run_script, statements).stdout == "[0, 1]\n"
    assert (workspace.directory / "array").read_text() == "01"
    for name in ("model.log", "trace", "count", "runs.db"):
        workspace.write_file(name, "edited")
    assert run_units(run_script, statements).stdout == "[0, 1]\n"


def test_killed_program_is_not_taken_for_a_result(workspace, run_script):
    """The first execution's program gets SIGTERM from a process outside the job."""
    script = """
        import pathlib, signal, subprocess, threading

        def simulate(item):
            command = "mkdir first || exit 0; echo $$ > new; mv new pid; exec sleep 1000"
            return subprocess.run(command, shell=True).returncode

        def kill_program():
            while not os.path.exists("pid"):
                time.sleep(0.01)
            os.kill(int(open("pid").read()), signal.SIGTERM)

        threading.Thread(target=kill_program).start()
        with metacomm.Pool(workers=1) as pool:
            print(pool.map(simulate, [0]))
    """
    assert run_script(script).stdout == "[0]\n"


def test_edit_of_one_of_many_cached_files_reaches_the_next_call(workspace, run_script):
    for index in range(300):
        workspace.write_file(f"gauges/{index:03}", "1")
    script = """
        import functools, pathlib

        @functools.cache
        def read_gauges():
            return sum(int(path.read_text()) for path in pathlib.Path("gauges").iterdir())

        def simulate(x):
            return x * read_gauges()

        with metacomm.Pool(workers=1) as pool:
            print(pool.map(simulate, [1]))
            pathlib.Path("gauges/299").write_text("2")
            print(pool.map(simulate, [2]))
    """
    assert run_script(script).stdout == "[300]\n[602]\n"
