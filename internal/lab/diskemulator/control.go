package diskemulator

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// Directory holds a mount point for each disk of an emulator, and the control directory. Its methods work in any process.
type Directory string

const controlDirectoryName = "control"

// GetMountPoint returns the root of the named disk's file system.
func (d Directory) GetMountPoint(name string) string { return filepath.Join(string(d), name) }

func (d Directory) getControlPath(fileName string) string {
	return filepath.Join(string(d), controlDirectoryName, fileName)
}

// SetState changes the state of the named disks.
func (d Directory) SetState(state State, names ...string) error {
	for _, name := range names {
		if err := os.WriteFile(d.getControlPath(name+stateSuffix), []byte(state), 0); err != nil {
			return fmt.Errorf("set disk %s to state %q: %w", name, state, err)
		}
	}
	return nil
}

// ReadUsage returns the work that the named disk has done since its creation.
func (d Directory) ReadUsage(name string) (usage Usage, err error) {
	content, err := os.ReadFile(d.getControlPath(name + usageSuffix))
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(content, &usage)
	return usage, err
}
