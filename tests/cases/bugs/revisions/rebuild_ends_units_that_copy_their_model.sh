#!/bin/bash
# Each Python unit copies the model's executable into its temporary directory, and runs it there, as models that read
# their inputs beside themselves need. The user rebuilds the model. The executable counts as a data file, and the run ends.
# Expected: all 6 results are from the old model ("You may edit and rebuild your program").
# CONTROL=1 runs the executable by its own path.
source "$(dirname "$0")/../../lib/python.sh"
source "$library_directory/child_program.sh"

printf '#include <stdio.h>\nint main(void) { printf("%%d\\n", VERSION); }\n' > model.c
cc -DVERSION=1 model.c -o model || report_setup_error "model.c does not compile"
command='cp {ROOT}/model . && ./model'
[ "${CONTROL:-0}" != 1 ] || command='{ROOT}/model'
run_script_with_rebuild "output = subprocess.check_output(f'$command', shell=True, cwd=directory)" cc -DVERSION=2 model.c -o model
