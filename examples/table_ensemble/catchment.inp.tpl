[TITLE]
An invented urban catchment: 8 subcatchments, 12 pipes and two storms

[OPTIONS]
FLOW_UNITS     CFS
INFILTRATION   HORTON
FLOW_ROUTING   DYNWAVE
START_DATE     06/01/2024
END_DATE       06/01/2024
END_TIME       18:00:00
REPORT_STEP    00:20:00
WET_STEP       00:05:00
DRY_STEP       01:00:00
ROUTING_STEP   00:00:20
VARIABLE_STEP  0.75
THREADS        1

[RAINGAGES]
gauge INTENSITY 1:00 1.0 TIMESERIES storms

[ADJUSTMENTS]
RAINFALL 1 1 1 1 1 {rain_scale} 1 1 1 1 1 1

[TIMESERIES]
storms 0:00 0.05 1:00 0.22 2:00 0.61 3:00 0.93 4:00 0.37 5:00 0.12 6:00 0.03
storms 7:00 0 9:00 0.08 10:00 0.44 11:00 0.71 12:00 0.26 13:00 0.06 14:00 0

[SUBCATCHMENTS]
;name gauge outlet acres percent_paved width percent_slope curb_length
S1 gauge J1 9.5 55 480 0.8 0
S2 gauge J2 12.1 38 610 1.4 0
S3 gauge J4 6.3 72 350 0.5 0
S4 gauge J5 14.8 21 700 2.1 0
S5 gauge J7 8.2 47 420 1.1 0
S6 gauge J8 4.9 80 300 0.6 0
S7 gauge J10 11.4 15 560 1.9 0
S8 gauge J11 7.7 62 390 0.9 0

[SUBAREAS]
S1 {paved_roughness} {grass_roughness} 0.05 {grass_storage} 25 OUTLET
S2 {paved_roughness} {grass_roughness} 0.05 {grass_storage} 25 OUTLET
S3 {paved_roughness} {grass_roughness} 0.05 {grass_storage} 25 OUTLET
S4 {paved_roughness} {grass_roughness} 0.05 {grass_storage} 25 OUTLET
S5 {paved_roughness} {grass_roughness} 0.05 {grass_storage} 25 OUTLET
S6 {paved_roughness} {grass_roughness} 0.05 {grass_storage} 25 OUTLET
S7 {paved_roughness} {grass_roughness} 0.05 {grass_storage} 25 OUTLET
S8 {paved_roughness} {grass_roughness} 0.05 {grass_storage} 25 OUTLET

[INFILTRATION]
S1 {maximum_infiltration} {minimum_infiltration} {infiltration_decay} 7 0
S2 {maximum_infiltration} {minimum_infiltration} {infiltration_decay} 7 0
S3 {maximum_infiltration} {minimum_infiltration} {infiltration_decay} 7 0
S4 {maximum_infiltration} {minimum_infiltration} {infiltration_decay} 7 0
S5 {maximum_infiltration} {minimum_infiltration} {infiltration_decay} 7 0
S6 {maximum_infiltration} {minimum_infiltration} {infiltration_decay} 7 0
S7 {maximum_infiltration} {minimum_infiltration} {infiltration_decay} 7 0
S8 {maximum_infiltration} {minimum_infiltration} {infiltration_decay} 7 0

[JUNCTIONS]
;name invert depth
J1 132 6
J2 128.5 6
J3 124 6
J4 131 6
J5 127 6
J6 119.5 6
J7 126 6
J8 122.5 6
J9 114 6
J10 121 6
J11 116.5 6
J12 109 6

[OUTFALLS]
river 104 FREE

[CONDUITS]
;name from to length roughness inlet_offset outlet_offset
P1 J1 J2 410 {pipe_roughness} 0 0
P2 J2 J3 460 {pipe_roughness} 0 0
P3 J3 J6 520 {pipe_roughness} 0 0
P4 J4 J5 380 {pipe_roughness} 0 0
P5 J5 J6 610 {pipe_roughness} 0 0
P6 J6 J9 550 {pipe_roughness} 0 0
P7 J7 J8 330 {pipe_roughness} 0 0
P8 J8 J9 640 {pipe_roughness} 0 0
P9 J9 J12 580 {pipe_roughness} 0 0
P10 J10 J11 420 {pipe_roughness} 0 0
P11 J11 J12 590 {pipe_roughness} 0 0
P12 J12 river 500 {pipe_roughness} 0 0

[XSECTIONS]
P1 CIRCULAR 1.25 0 0 0
P2 CIRCULAR 1.75 0 0 0
P3 CIRCULAR 1.75 0 0 0
P4 CIRCULAR 1.25 0 0 0
P5 CIRCULAR 1.5 0 0 0
P6 CIRCULAR 2.5 0 0 0
P7 CIRCULAR 1.25 0 0 0
P8 CIRCULAR 1.5 0 0 0
P9 CIRCULAR 3 0 0 0
P10 CIRCULAR 1.25 0 0 0
P11 CIRCULAR 1.5 0 0 0
P12 CIRCULAR 3.5 0 0 0

[REPORT]
SUBCATCHMENTS ALL
NODES ALL
LINKS ALL

[FILES]
SAVE OUTFLOWS outflow.txt
