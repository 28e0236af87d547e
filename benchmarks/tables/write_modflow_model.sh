#!/bin/sh
# Writes a MODFLOW 6 model of a pumped aquifer, which runs for about half a second. Usage: $0 DIRECTORY
set -eu
mkdir -p "$1"
cd "$1"
write_block() {
  file=$1 name=$2
  shift 2
  printf '%s\n' "BEGIN $name" "$@" "END ${name%% *}" >> "$file"
}
write_block mfsim.nam timing 'TDIS6 model.tdis'
write_block mfsim.nam models 'GWF6 model.nam model'
write_block mfsim.nam exchanges
write_block mfsim.nam 'solutiongroup 1' 'IMS6 model.ims model'
write_block model.tdis dimensions 'NPER 1'
write_block model.tdis perioddata '100.0 12 1.2'
write_block model.ims options 'COMPLEXITY moderate'
write_block model.nam packages 'DIS6 model.dis' 'IC6 model.ic' 'NPF6 model.npf' 'STO6 model.sto' 'WEL6 model.wel' 'OC6 model.oc'
write_block model.dis dimensions 'NLAY 1' 'NROW 180' 'NCOL 180'
write_block model.dis griddata delr 'CONSTANT 10' delc 'CONSTANT 10' top 'CONSTANT 50' botm 'CONSTANT 0'
write_block model.ic griddata strt 'CONSTANT 40'
write_block model.npf griddata icelltype 'CONSTANT 1' k 'CONSTANT 10'
write_block model.sto griddata iconvert 'CONSTANT 1' ss 'CONSTANT 1e-5' sy 'CONSTANT 0.1'
write_block model.sto 'period 1' TRANSIENT
write_block model.wel dimensions 'MAXBOUND 1'
write_block model.wel 'period 1' '1 90 90 -1000'
write_block model.oc options 'HEAD FILEOUT model.hds'
write_block model.oc 'period 1' 'SAVE HEAD LAST'
