# Exact sums
