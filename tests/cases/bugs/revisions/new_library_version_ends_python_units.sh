#!/bin/bash
# Python units start a model that loads libmodel.so.1, a link to libmodel.so.1.0. The user builds the next version, so the
# link leads to libmodel.so.1.1.
# Expected: all 6 results are from the old model ("You may edit and rebuild your program, scripts, libraries and modules").
# CONTROL=1 rebuilds the library under its old name.
source "$(dirname "$0")/../../lib/python.sh"
source "$library_directory/child_program.sh"

echo 'int get_version(void) { return VERSION; }' > library.c
printf '#include <stdio.h>\nint get_version(void);\nint main(void) { printf("%%d\\n", get_version()); }\n' > model.c
# build_library VERSION FILE_NAME
build_library() {
  cc "-DVERSION=$1" -shared -fPIC library.c -Wl,-soname,libmodel.so.1 -o "$2" || report_setup_error "library.c does not compile"
  ln -sf "$2" libmodel.so.1
}
build_library 1 libmodel.so.1.0
cc model.c libmodel.so.1 "-Wl,-rpath,$PWD" -o model || report_setup_error "model.c does not compile"
file_name=libmodel.so.1.1
[ "${CONTROL:-0}" != 1 ] || file_name=libmodel.so.1.0
run_script_with_rebuild "output = subprocess.check_output(f'{ROOT}/model', cwd=directory)" build_library 2 $file_name
