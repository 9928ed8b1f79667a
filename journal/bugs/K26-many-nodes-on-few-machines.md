# K26: 990 nodes on thirty machines cannot carry the full load

State: open

**Found by** the developers (models), while [measuring 0.4.0](../capacity-0.4.0.md#a-thousand-nodes-on-thirty-machines).

**How it showed.** At 2 million vehicles, alerts took 39 to 74 s, and 1.2% of timely fixes ended as `late`. Besides, no checked fault run has had over 21 nodes.

**Cause.** Each node has a fixed cost. With no load at all, the 33 nodes of one machine used 60% of it. That cost would have to fall to a tenth.

**Fix.** None has been tried, for lack of time.

**No test shows it.** It takes 990 processes and thirty machines. Fewer nodes on one busy machine would show only that the machine is busy. The simulation could count an idle node's messages,
but the cost has not been profiled, so we do not know that they are its cause, or what count would be low enough.
