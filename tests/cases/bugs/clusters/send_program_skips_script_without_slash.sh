#!/bin/bash
# An ssh site has send_program = true and program = ["./wrapper.sh", "model.sh"]. The site has an old model.sh.
# Expected: "the last file in program is sent", so the results are those of the current model.sh; or a refusal.
# CONTROL=1 writes "./model.sh".
source "$(dirname "$0")/../../lib/send_program.sh"

printf '#!/bin/sh\nexec sh "$@"\n' > wrapper.sh
chmod +x wrapper.sh
cp wrapper.sh lab_project/
write_model lab_project/model.sh 1
write_model model.sh 2
write_ssh_sites 'hosts = ["127.0.0.1"]' "program = ['./wrapper.sh', '${CONTROL:+./}model.sh']"
report_program_version
