# Mounts a bucket in a mount namespace of its own. s3fs changes a file's mode or time by a self-copy.
(umask 077 && echo "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" > credentials)
mkdir mount
unshare --mount bash -o pipefail -exc '
  s3fs programs mount -o "url=$URL_A,use_path_request_style,passwd_file=$PWD/credentials,multipart_size=5,singlepart_copy_limit=10,multipart_threshold=10,multipart_copy_size=5"
  trap "umount mount" EXIT
  touch -d 2020-02-02 source/large.bin
  cp -a source mount/s3fs
  mv mount/s3fs/large.bin mount/s3fs/renamed.bin
  chmod 640 mount/s3fs/album*/*
  cmp source/large.bin mount/s3fs/renamed.bin
  cmp source/album*/* mount/s3fs/album*/*
  test "$(date -r mount/s3fs/renamed.bin +%F) $(stat -c %a mount/s3fs/album*/*)" = "2020-02-02 640"
'
