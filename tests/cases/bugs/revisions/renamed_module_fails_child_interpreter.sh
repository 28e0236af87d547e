#!/bin/bash
# Python units start `python3 model.py`, which imports routing.py. The user renames that module, and edits the import. The
# child gets the old model.py, but Python looks for routing.py in the directory's listing, so all remaining units fail
# with ModuleNotFoundError.
# Expected: all 6 results are from the old model.
# CONTROL=1 keeps routing.py beside the new module.
source "$(dirname "$0")/../../lib/python.sh"
source "$library_directory/child_program.sh"

mkdir model
echo 'VERSION = 1' > model/routing.py
echo 'import routing; print(routing.VERSION)' > model/model.py
# shellcheck disable=SC2317,SC2329 # run_script_with_rebuild calls it.
rename_module() {
  echo 'VERSION = 2' > model/muskingum.py
  echo 'import muskingum; print(muskingum.VERSION)' > model/model.py
  [ "${CONTROL:-0}" = 1 ] || rm model/routing.py
}
run_script_with_rebuild 'output = subprocess.check_output(["python3", f"{ROOT}/model/model.py"], cwd=directory)' rename_module
