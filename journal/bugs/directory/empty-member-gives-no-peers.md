# A member without state left restarted gateways of the other site without peers

Status: fixed

**Found by** a model testing the directory. About one restarted gateway in five refused all uploads.

**Cause.** The member answered `SampleNodes` with an empty list and no error, so the gateway kept asking that member. `DescribeVolume` had the same fault.

**Fix.** Both calls fail on a member that has no usable state, so the caller tries the next.

**Test.** `TestMemberWithoutStateGivesNoEmptyAnswers`.

**Cost.** None.
