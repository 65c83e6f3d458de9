# The stalls and the tail on 80 machines

## Questions

1. Release 0.4's default settings refused up to 1.2 million calls at nominal load, and a call took 56 s. With the fixes of its wrong answers, are the causes still the same?
2. With one measure of load, leaderships that spread again, moves that repay their cost and windows that recover, are there no refusals, and is the default as fast as `--placement near`?
3. Where does the time go then?

One machine cannot say. The stalls come from controllers that react to steal time, to 79 sources of moves and to a network's delay, and 80 nodes at this rate need more than 32 cores.
A smaller cluster has fewer sources for each destination, and less chance that some machine is slow.
