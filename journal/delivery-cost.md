# The cost of a delivery, and a profile-guided build

The hub's thread has a flat profile: no function takes more than 5% of a waiter.
