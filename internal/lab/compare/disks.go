package compare

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/diskemulator"
)

const disksReadyMessage = "mounted"

func newDisksCommand() *cobra.Command {
	var hardNames, flashNames []string
	hardSize, flashSize := 64*units.GiB, 4*units.GiB
	command := &cobra.Command{
		Use:   "disks DIRECTORY",
		Short: "Mount emulated disks until SIGINT or SIGTERM; needs root",
		Long: `Mount an empty ext4 file system at DIRECTORY/NAME for each emulated disk, print "` + disksReadyMessage + `", and serve the disks
until SIGINT or SIGTERM. Their data is held in memory, compressed.

  cat DIRECTORY/control/NAME.usage           transfers, bytes and busy time by cause, as JSON
  echo slow > DIRECTORY/control/NAME.state   or healthy, untimed, stalled, dead`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var disks []diskemulator.Disk
			for _, name := range hardNames {
				disks = append(disks, diskemulator.Disk{Name: name, Size: hardSize})
			}
			for _, name := range flashNames {
				disks = append(disks, diskemulator.Disk{Name: name, Size: flashSize, IsFlash: true})
			}
			if len(disks) == 0 {
				return errors.New("neither --hard nor --flash names a disk")
			}
			emulator, err := diskemulator.Mount(command.Context(), diskemulator.Directory(arguments[0]), disks)
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), disksReadyMessage)
			<-command.Context().Done()
			return emulator.Unmount()
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&hardNames, "hard", nil, "`names` of hard disks")
	flags.StringSliceVar(&flashNames, "flash", nil, "`names` of flash disks")
	flags.Var(&hardSize, "hard-size", "capacity of each hard disk; its seeks are those of a full 20 TB disk")
	flags.Var(&flashSize, "flash-size", "capacity of each flash disk")
	return command
}
