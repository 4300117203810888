# What only separate machines could show

## The questions
1. **Does real video scale beyond one machine?** The capacity of real video was measured on 24 cores that share a page cache and a loopback, with 1080p H.264 alone. Unknown are the viewers that 128 cores carry when a tenth of the titles is 4K and a tenth ProRes, the cold starts at 80% of that, and whether every promise holds when a machine is lost. The smallest cluster for this is sixteen machines of 8 cores, and one for the viewers.
2. **Do 64 members and 1,000 workers carry 125,000 viewers?** `test/leader` has only three real voters, and moves no bytes. On 32 cores, 200 nodes and 25,000 viewers already starve the load generator.
3. **Does the first evening hold on 200 nodes, and through the loss of 99?** It takes half an hour, and 32 cores are too few for it. Twelve machines of 8 cores should do.
