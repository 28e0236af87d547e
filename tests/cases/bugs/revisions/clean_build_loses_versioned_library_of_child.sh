#!/bin/bash
# Python units start build/model, which loads build/librouting.so.1, a link to librouting.so.1.0, as CMake and libtool
# make it. The user removes build/ to rebuild the model. The library's copy is stored by its path without links, and is no
# longer found by the link's name. All remaining units fail with status 127.
# Expected: all 6 results are from the old model.
# CONTROL=1 makes librouting.so.1 a regular file.
source "$(dirname "$0")/../../lib/python.sh"
source "$library_directory/child_program.sh"

mkdir build
echo 'int get_version(void) { return 1; }' > routing.c
printf '#include <stdio.h>\nint get_version(void);\nint main(void) { printf("%%d\\n", get_version()); }\n' > model.c
cc -shared -fPIC routing.c -Wl,-soname,librouting.so.1 -o build/librouting.so.1.0 || report_setup_error "routing.c does not compile"
if [ "${CONTROL:-0}" = 1 ]; then mv build/librouting.so.1{.0,}; else ln -s librouting.so.1.0 build/librouting.so.1; fi
cc model.c build/librouting.so.1 -Wl,-rpath,"$PWD/build" -o build/model || report_setup_error "model.c does not compile"
run_script_with_rebuild 'output = subprocess.check_output([f"{ROOT}/build/model"], cwd=directory)' rm -r build
