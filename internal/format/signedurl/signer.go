package signedurl

// SignerParameter has the access key of the key that asked a gateway for a URL. That key's revocation ends the URL.
const SignerParameter = "signed_by"

// DeriveSignerSecrets returns the secrets of the URLs that name accessKey, which may be empty. Neither an ID nor the
// text of an upload starts like the derivation's.
func DeriveSignerSecrets(secrets [][]byte, accessKey string) [][]byte {
	if accessKey == "" {
		return secrets
	}
	derived := make([][]byte, len(secrets))
	for index, secret := range secrets {
		derived[index] = ComputeSignature(secret, []byte(SignerParameter+"\n"+accessKey))
	}
	return derived
}

// AppendSigner names accessKey, unless it is empty, in a path that was signed with DeriveSignerSecrets.
func AppendSigner(path, accessKey string) string {
	if accessKey == "" {
		return path
	}
	return path + "&" + SignerParameter + "=" + accessKey
}
