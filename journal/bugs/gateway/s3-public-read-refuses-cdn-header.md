# Public and presigned S3 reads answered 403 to CloudFront

Status: fixed

**Found by** a model testing outside clients.

**Cause.** CloudFront adds `X-Amz-Cf-Id`, which was refused as an unsupported or unsigned S3 header.

**Fix.** That header is accepted, and needs no signature.

**Cost.** None.

**Test.** `TestS3API/outside-clients`.
