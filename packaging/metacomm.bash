# Bash completion for metacomm. Without a candidate from the program, file names are completed.
_complete_metacomm() {
  mapfile -t COMPREPLY < <("$1" completion -- "${COMP_LINE:0:COMP_POINT}" 2>/dev/null)
}
complete -o default -F _complete_metacomm metacomm
