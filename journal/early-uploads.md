# Early uploads

## Question for separate machines

The last phase of the 32-worker base takes 91 s, of which the store needs about 60. How much of the rest does a spool remove? One machine cannot tell, because its store and its workers share their cores.
