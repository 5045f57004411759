package s3

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	headerACL   = "x-amz-acl"
	allUsersURI = "http://acs.amazonaws.com/groups/global/AllUsers"
)

// parseCannedACL accepts the ACLs that mean "the tenant alone" or "everybody may read".
func parseCannedACL(acl string) (names.ACL, error) {
	switch acl {
	case "":
		return names.InheritedACL, nil
	case "private", "bucket-owner-full-control", "bucket-owner-read":
		return names.PrivateACL, nil
	case "public-read":
		return names.PublicACL, nil
	}
	return 0, newNotImplemented("ACL %q", acl)
}

// hasPublicGrant takes the ACL of an object, or names.InheritedACL for the bucket itself.
func (s *bucketSettings) hasPublicGrant(acl names.ACL) bool {
	return !s.AccessBlock.IgnorePublicACLs && (acl == names.PublicACL || acl == names.InheritedACL && s.HasPublicACL)
}

// isObjectPublic lets a policy override a private ACL, as S3 does.
func (s *bucketSettings) isObjectPublic(key string, acl names.ACL) bool {
	return s.hasPublicGrant(acl) ||
		!s.AccessBlock.RestrictPublicBuckets && slices.ContainsFunc(s.Policy.PublicPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (s *bucketSettings) isListingPublic() bool {
	return s.hasPublicGrant(names.InheritedACL) || !s.AccessBlock.RestrictPublicBuckets && s.Policy.IsListingPublic
}

// RemovePublicAccess returns the settings of a bucket without its public ACL and its policy. If hasPublicObjects, they
// ignore the objects' ACLs too, which one request can undo.
func RemovePublicAccess(encoded []byte, hasPublicObjects bool) (_ []byte, wasPublic bool, _ error) {
	settings, err := decodeSettings(encoded)
	if err != nil || !settings.HasPublicACL && settings.Policy.Document == "" && (!hasPublicObjects || settings.AccessBlock.IgnorePublicACLs) {
		return encoded, false, err
	}
	settings.HasPublicACL, settings.Policy = false, bucketPolicy{}
	settings.AccessBlock.IgnorePublicACLs = settings.AccessBlock.IgnorePublicACLs || hasPublicObjects
	encoded, err = json.Marshal(settings)
	return encoded, true, err
}

// readACL returns the request's canned ACL, or the one that equals the grants of its body.
func (r *request) readACL() (names.ACL, error) {
	acl, err := parseCannedACL(r.header[headerACL])
	if err != nil {
		return 0, err
	}
	encoded, err := r.readDocument(maxConfigurationBytes)
	switch {
	case err != nil, acl != names.InheritedACL && len(encoded) == 0:
		return acl, err
	case acl != names.InheritedACL:
		return 0, newInvalidRequest("a request must not have both %s and a body", headerACL)
	}
	var policy struct {
		Grants []struct {
			Grantee    struct{ ID, URI string }
			Permission string
		} `xml:"AccessControlList>Grant"`
	}
	if err := decodeXML(encoded, "AccessControlPolicy", &policy); err != nil {
		return 0, err
	}
	acl = names.PrivateACL
	for _, grant := range policy.Grants {
		if grant.Grantee.URI == allUsersURI && grant.Permission == "READ" {
			acl = names.PublicACL
		} else if grant.Grantee.ID != r.credential.Tenant || grant.Grantee.URI != "" || grant.Permission != "FULL_CONTROL" {
			return 0, newNotImplemented("a grant other than FULL_CONTROL for the tenant or READ for AllUsers")
		}
	}
	return acl, nil
}

func (r *request) putBucketACL() error {
	acl, err := r.readACL()
	if err != nil {
		return err
	}
	return r.updateSettings(func(settings *bucketSettings) error {
		settings.HasPublicACL = acl == names.PublicACL
		return settings.AccessBlock.checkACL(acl)
	})
}

func (r *request) putObjectACL() error {
	acl, err := r.readACL()
	if err != nil {
		return err
	}
	_, err = r.updateObject(func(object *names.Object) error {
		object.ACL = acl
		return r.settings.AccessBlock.checkACL(acl)
	})
	return err
}

func (r *request) getBucketACL() error {
	if err := r.loadBucket(); err != nil {
		return err
	}
	return r.respondACL(names.InheritedACL)
}

func (r *request) getObjectACL() error {
	object, err := r.loadLiveObject()
	if err != nil {
		return err
	}
	return r.respondACL(object.ACL)
}

func (r *request) respondACL(acl names.ACL) error {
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
	if r.settings.hasPublicGrant(acl) {
		grants = append(grants, grant{grantee{Namespace: schemaNamespace, Type: "Group", URI: allUsersURI}, "READ"})
	}
	grants = append(grants, grant{grantee{Namespace: schemaNamespace, Type: "CanonicalUser", ID: r.bucket.Tenant, DisplayName: r.bucket.Tenant}, "FULL_CONTROL"})
	return r.respondXML("AccessControlPolicy", struct {
		Owner  *owner
		Grants []grant `xml:"AccessControlList>Grant"`
	}{newOwner(r.bucket.Tenant), grants})
}
