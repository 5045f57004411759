# Writes through one site with the AWS CLI, and reads through the other.
aws --endpoint-url "$URL_A" s3 mb s3://cli
aws --endpoint-url "$URL_A" s3 sync --only-show-errors source s3://cli/tree
aws --endpoint-url "$URL_B" s3 mv --only-show-errors --recursive s3://cli/tree s3://cli/moved
aws --endpoint-url "$URL_B" s3 sync --only-show-errors s3://cli/moved restored
diff -r source restored
curl -fsS "$(aws --endpoint-url "$URL_A" s3 presign s3://cli/moved/large.bin)" | cmp - source/large.bin
aws --endpoint-url "$URL_B" s3 rb --force s3://cli
