# AWS roles ignored some of the environment, and failed at an early renewal

**Found by** a model's reading of the code against AWS's documentation.

**How it showed.** STS had a wrong name in China. `AWS_DEFAULT_REGION`, `AWS_ENDPOINT_URL` and `AWS_EC2_METADATA_DISABLED` were ignored. A renewal that failed at 80% of the credentials' life failed the request.

**Cause.** The S3 library does less than AWS's own.

**Fix.** Those variables are followed, and credentials are used until they expire. A URI's `region` still does not choose the STS, since no URI may say where the process's credentials go.

**Test.** `aws.TestTheEnvironmentChoosesWhereCredentialsComeFrom` and `TestCredentialsOutlastAFailedRenewalUntilTheyExpire`.
