package needle

// AttributeUploadOrigin has the format of metadata.UploadOrigin.
const AttributeUploadOrigin AttributeType = 2
