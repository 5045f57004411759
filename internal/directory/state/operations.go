package state

// OperationRecord is a running or failed operation, as later leaders list it.
type OperationRecord struct {
	ID         uint64 `cbor:"ID"`
	Kind       string `cbor:"Kind"`
	Subject    string `cbor:"Subject"`
	DoneCount  int    `cbor:"DoneCount"`
	TotalCount int    `cbor:"TotalCount"`
	// Problem is empty while the operation runs.
	Problem     string `cbor:"Problem"`
	StartedUnix int64  `cbor:"StartedUnix"`
	UpdatedUnix int64  `cbor:"UpdatedUnix"`
}

// SetOperations replaces all operation records. It is also the stored value.
type SetOperations struct {
	Records []OperationRecord `cbor:"Records"`
}

func (c SetOperations) applyTo(t *transaction) error {
	t.setRecord(makeKey(prefixOperations), c)
	return nil
}

// ListOperationRecords returns the records of the latest SetOperations.
func (v View) ListOperationRecords() ([]OperationRecord, error) {
	stored, err := getRecord[SetOperations](v, makeKey(prefixOperations))
	if stored == nil {
		return nil, err
	}
	return stored.Records, err
}
