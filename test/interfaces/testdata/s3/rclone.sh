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

# The commands of a migration's way back, with keys that rclone's default encoding skips.
export RCLONE_CONFIG_OLD_TYPE=s3 RCLONE_CONFIG_OLD_ENDPOINT=$URL_A RCLONE_CONFIG_HAYSTORE_TYPE=s3 RCLONE_CONFIG_HAYSTORE_ENDPOINT=$URL_B
grep -oE 'rclone (sync|check) [^`]*haystore:photos old:old-photos' "$GUIDE" | sed 's/haystore:photos/old:migration-source/; s/old:old-photos/haystore:migration-target/' > migrate.sh
test "$(wc -l < migrate.sh)" = 2
for key in ．/dog a/．/bird a/．．/fish; do # the default encoding stores a fullwidth dot as "."
  printf photo | rclone rcat "old:migration-source/$key"
done
printf photo | rclone rcat --s3-encoding Raw old:migration-source/a‛‛b # the key has one quote character
bash -e migrate.sh
rclone lsf --recursive --files-only --fast-list --s3-encoding Raw haystore:migration-target
test "$(rclone size --json --s3-encoding Raw haystore:migration-target | grep -o '"count":[0-9]*')" = '"count":4'
