# Backs up through one site with restic, which signs every chunk, and restores through the other.
export RESTIC_PASSWORD=password
restic --no-cache -r "s3:$URL_A/restic" init
restic --no-cache -r "s3:$URL_A/restic" backup source
restic --no-cache -r "s3:$URL_B/restic" check --read-data
restic --no-cache -r "s3:$URL_B/restic" restore latest --target restored
diff -r source restored/source
