"""Scripts on emulated hosts."""


def test_pool_goes_on_after_the_loss_of_the_masters_host(workspace, run_script):
    workspace.write_configuration([{"name": "home", "emulate_hosts": {"count": 2, "cores": 1}}])
    workspace.write_file("faults.toml", '[[fault]]\nat = "0s"\naction = "kill"\nrole = "master_host"\n')
    completed = run_script("""
        import json, subprocess

        def read_status():
            return json.loads(subprocess.check_output(["metacomm", "status", "output", "--json"]))

        if __name__ == "__main__":
            with metacomm.Pool(output="output", config="job.toml") as pool:
                print(list(pool.map(abs, [-1, -2])))
                while not read_status()["takeover"]["is_available"]:
                    time.sleep(0.1)
                subprocess.check_output(["metacomm", "testbed", "faults", "output", "faults.toml"])
                print(list(pool.map(abs, [-3, -4])))
                # The fault is asynchronous, so that map may have ended before it.
                while not read_status()["master_host"].startswith("home-login"):
                    time.sleep(0.1)
                print(list(pool.map(abs, [-5, -6])))
        """)
    assert completed.stdout == "[1, 2]\n[3, 4]\n[5, 6]\n"
