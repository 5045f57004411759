# Writes through one site with rclone, and reads through the other.
export RCLONE_CONFIG=/dev/null RCLONE_S3_PROVIDER=Other RCLONE_RETRIES=1
export RCLONE_S3_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID RCLONE_S3_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY
export RCLONE_CONFIG_SITEA_TYPE=s3 RCLONE_CONFIG_SITEA_ENDPOINT=$URL_A RCLONE_CONFIG_SITEB_TYPE=s3 RCLONE_CONFIG_SITEB_ENDPOINT=$URL_B
rclone sync --s3-upload-cutoff 6M source sitea:rclone
rclone check source siteb:rclone
touch -d 2020-01-01 source/large.bin # rclone stores the time with a copy to itself
rm source/empty
rclone sync source siteb:rclone
rclone copy sitea:rclone restored
diff -r source restored
test "$(date -r restored/large.bin +%F)" = 2020-01-01
rclone purge siteb:rclone
