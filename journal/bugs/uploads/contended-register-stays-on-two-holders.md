# Before cluster version 3 was committed, one lost log could free a contended key

Status: fixed

**Found by** a model that repeated the unit tests on two cores: `TestProposersAgreeDespiteTheLossOfOneHolder` failed once. It was not staged on real processes.

**Cause.** A second proposer's prepare kept the value from one holder. That proposer then found the value chosen, and wrote nothing. One of the other two holders lost its log,
and the last answered a repeat more than 20 ms late, so the repeat saw an empty majority.

**Fix.** In epoch 0, a proposer with a granted prepare writes a chosen value again unless every holder has it.

A holder that was down misses the value too. [That bug](slow-holder-frees-signed-path.md) is fixed only by the commit of version 3.

**Test.** `TestContendedValueOfEpoch0SurvivesTheLossOfOneHolder`.

**Cost.** One more round of syncs for such a repeat, only before the commit of version 3.
