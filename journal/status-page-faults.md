# Ten faults of the status page

They were found by using the page of 0.4.0 in Chromium. These had a choice.

**Unlike members.** The plot combined members by position, so hourly and two-hourly series gave two flood peaks. It now calls the code of `summarize` with the same
defaults, and shows its refusal. A histogram alone leaves missing values out without a declaration, because its caption counts them.

**Outliers.** A logarithmic axis fails for -9999. The axis of the bands ends at the 5-95% band if the whole range is ten times wider, and the legend has the range.

**The early ETA.** With 8 workers, 1,700 units of 0.5 s and a first unit of 5 s on each worker, the scheduler's estimate was 12 s at 40 saved units, 376 s at 164 and
110 s at 544, where 104 s, 96 s and 72 s were left. So no fixed count of units is enough. Requiring an estimate within 20% of that at half the count still showed 301 s
for 92 s. The ETA now waits until all estimates since a quarter of the count agree within 20%, or half of the units are saved. The estimate itself is unchanged:
leaving out each worker's first unit would leave a job of long members without any.

**Duplicates without a fault.** They were the results of canaries, which repeat a saved unit after failures. A flag in the result would have changed the log's format.
The dispatcher subtracts a canary from its count of duplicates when it starts one, and adds it back if it fails. With 101 failing units of 600, the count fell from 8 to 0.
A canary that ends within the report interval of 200 ms can still show for a moment.
