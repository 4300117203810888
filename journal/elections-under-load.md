# Elections in turn under load

## The question for separate machines
When 99 of 200 nodes were [lost at the first evening's peak](separate-machines.md#the-first-evening), the viewers' records show no commit of a start for 24 s, and seven terms in a minute. The nodes' logs were not kept. One slow machine does not explain that, since it had been as slow before. What does the loss itself make the survivors do, and do P3 and P5 hold once that is mended?

On one machine, 200 nodes and their 25,000 viewers are short of CPU before any fault. So this takes the same twenty machines of 6 cores, with profiles and logs from the seconds after the loss.
