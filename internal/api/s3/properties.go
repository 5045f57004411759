package s3

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	headerStorageClass  = "x-amz-storage-class"
	defaultStorageClass = "STANDARD"
	// updateConflictTimeout ends an update that keeps losing to concurrent writes of its key.
	updateConflictTimeout = 10 * time.Second
)

var errNeedsVersion6 = newNotImplemented("until cluster version %d is committed, an object's own ACL, tags or storage class, a lifecycle rule, or a block of public access", cluster.Version6)

var errPublicACLDenied = newAccessDenied("the ACL public-read needs a key with the scopes read, upload, delete and sign")

// requireVersion6 returns errNeedsVersion6 while gateways of version 5 may run, which would ignore the new fields.
func (r *request) requireVersion6() error {
	switch version := r.server.Objects.GetClusterVersion(); {
	case version == 0:
		return errcode.Errorf(errcode.Unavailable, "this gateway has not yet learned the cluster version from its directory")
	case version < cluster.Version6:
		return errNeedsVersion6
	}
	return nil
}

// parseStorageClass returns the stored form of a class, which does not affect how the object is stored.
func parseStorageClass(class string) (string, error) {
	switch class {
	case "", defaultStorageClass, "GLACIER", "DEEP_ARCHIVE": // clients would skip an archived object until it is restored
		return "", nil
	}
	if slices.Contains(names.StorageClasses, class) {
		return class, nil
	}
	return "", newBadRequest("InvalidStorageClass", "%s is %q, expected a class such as STANDARD or STANDARD_IA", headerStorageClass, class)
}

func formatStorageClass(properties names.Properties) string {
	return cmp.Or(properties.StorageClass, defaultStorageClass)
}

// parseProperties returns what the request asks for. Only the result of authorizeProperties may be stored.
func (r *request) parseProperties() (names.Properties, error) {
	acl, aclErr := parseCannedACL(r.header[headerACL])
	class, classErr := parseStorageClass(r.header[headerStorageClass])
	tags, tagsErr := parseTagHeader(r.header[headerTagging])
	return names.Properties{ACL: acl, StorageClass: class, Tags: tags}, cmp.Or(aclErr, classErr, tagsErr)
}

// authorizeProperties follows the lookup of the bucket. It omits an ACL that the request may not set, if the bucket gives
// the key the same access.
func (r *request) authorizeProperties(properties names.Properties) (names.Properties, error) {
	if err := r.settings.AccessBlock.checkACL(properties.ACL); err != nil || properties.IsZero() {
		return properties, err
	}
	versionErr := r.requireVersion6()
	if versionErr != nil && !errors.Is(versionErr, errNeedsVersion6) {
		return properties, versionErr
	}
	isPublic := properties.ACL == names.PublicACL
	switch maySet := versionErr == nil && (!isPublic || r.credential.Permits(ownerScopes)); {
	case maySet && isPublic:
		r.addedScope = ownerScopes
	case maySet:
	case isPublic && r.settings.isObjectPublic(r.key, names.InheritedACL), !isPublic && !r.settings.HasPublicACL:
		properties.ACL = names.InheritedACL
	case versionErr == nil:
		return properties, errPublicACLDenied
	}
	if properties.IsZero() {
		return properties, nil
	}
	return properties, versionErr
}

// addPropertyFields follows the authorization of a read. Only the bucket's tenant learns of tags.
func (r *request) addPropertyFields(properties names.Properties) {
	if properties.StorageClass != "" {
		r.addField(headerStorageClass, properties.StorageClass)
	}
	if len(properties.Tags) > 0 && r.isBucketTenant() {
		r.addField(headerTagging+"-count", strconv.Itoa(len(properties.Tags)))
	}
}

// updateObject rewrites only the row of the request's key. It calls edit again if another write has come first, so it
// never undoes an overwrite, a delete or another update.
func (r *request) updateObject(edit func(*names.Object) error) (names.Object, error) {
	if err := r.requireVersion6(); err != nil {
		return names.Object{}, err
	}
	for start := time.Now(); time.Since(start) < updateConflictTimeout; {
		object, err := r.loadLiveObject()
		if errors.Is(err, namedobjects.ErrContentDeleted) {
			continue
		} else if err != nil {
			return object, err
		}
		if err := edit(&object); err != nil {
			return object, err
		}
		if object.Source != nil { // it needs a row first
			if err := r.server.Migration.CopyObject(r.ctx, r.bucket, r.key); err != nil {
				return object, err
			}
			start = time.Now()
			continue
		}
		if err := r.named.UpdateObject(r.ctx, r.bucket, object); !errors.Is(err, names.ErrPreconditionFailed) {
			return object, err
		}
	}
	return names.Object{}, errcode.Errorf(errcode.Unavailable, "other writes of the key have preceded each attempt for %s", updateConflictTimeout)
}
