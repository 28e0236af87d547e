#!/bin/bash
# At each of five steps, a member writes a flux of 10 to a work file outside its scratch directory, and adds what it
# reads back to its total. That file system is full at step 3 of the first attempt; /dev/full stands for it. Like many
# models, the member prints the error and goes on.
# Expected: the total is 50, as it is without --checkpoint.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.sh <<'SCRIPT'
#!/bin/bash
# Usage: model.sh MEMBER DIRECTORY
step=0 total=0
if test -e state.rst; then read step total < state.rst; fi
echo "attempt from step $step" >> "$2/trace"
while ((step < 5)); do
  work_path=$(mktemp "$2/work/flux.XXXXXX")
  if ((++step == 3)) && rmdir "$2/is_full" 2> /dev/null; then ln -sf /dev/full "$work_path"; fi
  echo 10 > "$work_path"
  flux=$(head -c 2 "$work_path" | tr -d '\0')
  rm "$work_path"
  ((total += ${flux:-0}))
  echo $step $total > state.tmp && mv state.tmp state.rst
done
echo $total > total.txt
SCRIPT
chmod +x model.sh
mkdir work is_full
printf 'member\n0\n' > members.csv
checkpoint_option=(--checkpoint state.rst)
((${CONTROL:-0})) && checkpoint_option=()
LC_ALL=C run_job $hang_timeout --workers 1 --table members.csv "${checkpoint_option[@]}" --output-column total=total.txt -- \
  ./model.sh '{member}' "$PWD"

total=$(metacomm export out 2> /dev/null |
  "$python" -c 'import csv, sys; print(*[row["total"] for row in csv.DictReader(sys.stdin) if row["status"] == "saved"])')
summary="exit status $exit_status, total ${total:-none} (expected 50); $(paste -sd , trace)"
[ -n "$total" ] || report_setup_error "$summary"
[ "${total%.0}" = 50 ] && report_pass "$summary"
report_failure "$summary"
