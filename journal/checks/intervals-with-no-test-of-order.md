# Intervals with no test of the stored order

The checks of [the fix for AA01](../bugs/aa01-rows-that-follow-the-stored-order.md).
