# Functions that keep a job from its end until a case has injected its fault. Source it after common.sh.

# Held units wait while hold_path exists. The observer ignores paths below /proc.
hold_path=/proc/$$/cwd/hold
hold_units() { touch "$hold_path"; }
release_units() { rm -f "$hold_path"; }

# compile_held_model is compile_scaled_model, but the last quarter of the units waits for release_units.
compile_held_model() {
  hold_units
  compile_program "$cases_directory/programs/scaled_model.c" model "-DHOLD_PATH=\"$hold_path\""
}

# format_hold_loop CONDITION prints a shell command that waits for release_units if the arguments of `test` are true.
format_hold_loop() { echo "while test $1 -a -e $hold_path; do sleep 0.1; done"; }
