"""metacomm.map in the recorded environment."""

# The side effect keeps any check from repeating a saved unit.
SCRIPT = """
    def simulate(x):
        with open(f"report{x}.txt", "w") as report:
            report.write("done")
        return x * float(os.environ["RAIN_SCALE"]) * float(os.environ["hidden_scale".upper()])

    options = {"output": "output", "workers": 1, "progress": False}
    print(metacomm.map(simulate, {"x": list(range(1, 1 + int(sys.argv[1])))}, **options)["value"][:].tolist())
"""


def test_appended_rows_have_the_first_variables_or_are_refused(run_script):
    def run(row_count, rain_scale, hidden_scale, expected_status=0):
        environment = {"RAIN_SCALE": rain_scale, "HIDDEN_SCALE": hidden_scale}
        return run_script(SCRIPT, row_count, environment=environment, expected_status=expected_status)

    assert run(1, "2", "3").stdout == "[6.0]\n"
    assert "differs from revision 1 in $RAIN_SCALE" in run(2, "5", "3", expected_status=1).stderr
    assert run(3, "2", "7").stdout == "[6.0, 12.0, 18.0]\n"
