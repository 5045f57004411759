package s3

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
)

const headerACL = "x-amz-acl"

// parseCannedACL accepts the ACLs that mean "the tenant alone" or "everybody may read".
func parseCannedACL(acl string) (isPublic bool, _ error) {
	switch acl {
	case "", "private", "bucket-owner-full-control", "bucket-owner-read":
		return false, nil
	case "public-read":
		return true, nil
	}
	return false, newNotImplemented("ACL %q", acl)
}

func (s *bucketSettings) isKeyPublic(key string) bool {
	return s.HasPublicACL || slices.ContainsFunc(s.Policy.PublicPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// RemovePublicAccess returns the settings of a bucket without its public ACL and its policy.
func RemovePublicAccess(encoded []byte) (_ []byte, wasPublic bool, _ error) {
	settings, err := decodeSettings(encoded)
	if err != nil || !settings.HasPublicACL && settings.Policy.Document == "" {
		return encoded, false, err
	}
	settings.HasPublicACL, settings.Policy = false, bucketPolicy{}
	encoded, err = json.Marshal(settings)
	return encoded, true, err
}

// loadBucketForNewObject refuses an ACL that the bucket would not honour, since objects have none of their own. As in S3,
// a policy overrides a private ACL.
func (r *request) loadBucketForNewObject() error {
	acl := r.header[headerACL]
	isPublic, err := parseCannedACL(acl)
	if err = cmp.Or(r.loadBucket(), err); err != nil {
		return err
	}
	if isPublic && !r.settings.isKeyPublic(r.key) || !isPublic && acl != "" && r.settings.HasPublicACL {
		return newNotImplemented("an object's ACL %q that differs from its bucket's", acl)
	}
	return nil
}

func (r *request) putBucketACL() error {
	isPublic, err := parseCannedACL(r.header[headerACL])
	if err != nil {
		return err
	}
	if grants, err := r.readDocument(maxConfigurationBytes); err != nil || len(grants) > 0 || r.header[headerACL] == "" {
		return cmp.Or(err, newNotImplemented("an ACL other than a canned one in %s", headerACL))
	}
	return r.updateSettings(func(settings *bucketSettings) { settings.HasPublicACL = isPublic })
}

func (r *request) getBucketACL() error {
	if err := r.loadBucket(); err != nil {
		return err
	}
	return r.respondACL()
}

func (r *request) getObjectACL() error {
	if err := r.checkObjectExists(); err != nil {
		return err
	}
	return r.respondACL()
}

func (r *request) respondACL() error {
	const schemaNamespace = "http://www.w3.org/2001/XMLSchema-instance"
	type grantee struct {
		Namespace            string `xml:"xmlns:xsi,attr"`
		Type                 string `xml:"xsi:type,attr"`
		ID, DisplayName, URI string `xml:",omitempty"`
	}
	type grant struct {
		Grantee    grantee
		Permission string
	}
	var grants []grant
	if r.settings.HasPublicACL {
		grants = append(grants, grant{grantee{Namespace: schemaNamespace, Type: "Group", URI: "http://acs.amazonaws.com/groups/global/AllUsers"}, "READ"})
	}
	grants = append(grants, grant{grantee{Namespace: schemaNamespace, Type: "CanonicalUser", ID: r.bucket.Tenant, DisplayName: r.bucket.Tenant}, "FULL_CONTROL"})
	return r.respondXML("AccessControlPolicy", struct {
		Owner  *owner
		Grants []grant `xml:"AccessControlList>Grant"`
	}{newOwner(r.bucket.Tenant), grants})
}
