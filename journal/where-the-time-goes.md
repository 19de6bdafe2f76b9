# Where the time goes at full size

## The question

One machine cannot give six coordinators 2,000 real links each at 75,000 traces/s, and it has no stolen time and no tunnel.
So: **with the one rule for admission, which stage of a trace takes its time at full size, what are the machines doing meanwhile, and what gives way first after a zone's loss and in twice the storm?**
The smallest fleet that plays it unthinned has 75 machines of 8 cores.
