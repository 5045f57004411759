package fleet

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/mipic/haystore/internal/lab/bench"
)

type options struct {
	fleetDirectory, resultDirectory, dataDirectory string
	haystorePath, host, runName, api               string
	nodeSettings, directorySettings                []string
	uploadKind                                     bench.UploadKind
	startUnix, sizeDivisor                         int64
	requestTimeout, waitTimeout, profileDuration   time.Duration
	maxSteal                                       float64
	seriesSite                                     string
	hasSeries                                      bool

	// layout is made from flags by init and local, and loaded by the others.
	layout layout
}

// NewCommand returns the fleet command of haystore-lab.
func NewCommand() *cobra.Command {
	o := &options{}
	command := &cobra.Command{Use: "fleet", Short: "Run the main job on many machines or on one, and show where the time goes"}
	command.PersistentFlags().StringVar(&o.fleetDirectory, "fleet", "fleet", "`directory` with the layout and the secrets")
	command.PersistentFlags().StringVar(&o.resultDirectory, "results", "results", "`directory` for the result files")
	command.AddCommand(
		newInitCommand(o),
		o.newSubcommand("costs", "Measure the least CPU time of a request on this idle machine", o.measureCosts, o.addHostFlag, o.addDataFlag),
		o.newSubcommand("serve", "Run and sample this machine's nodes or directory members until a signal", o.runServer,
			o.addHostFlag, o.addDataFlag, o.addBinaryFlag, o.addSettingFlags),
		o.newSubcommand("wait", "Wait until the whole cluster takes uploads", o.waitUntilReady, o.addWaitFlag),
		o.newSubcommand("load STEP...", "Send this generator's share of the load", o.runLoad, o.addHostFlag, o.addNameFlag, o.addStartFlag, o.addLoadFlags),
		o.newSubcommand("profile", "Save a CPU profile of each of this machine's processes", o.saveProfiles,
			o.addHostFlag, o.addNameFlag, o.addStartFlag, o.addProfileFlag),
		newReportCommand(o),
		newLocalCommand(o),
	)
	return command
}

// newSubcommand returns a command that loads the layout and calls run.
func (o *options) newSubcommand(use, summary string, run func(context.Context, []string) error, flagAdders ...func(*pflag.FlagSet)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, arguments []string) error {
		if err := o.loadLayout(); err != nil {
			return err
		}
		return run(command.Context(), arguments)
	}}
	if command.Name() != use {
		command.Args, command.Long = cobra.MinimumNArgs(1), summary+".\n\n"+stepHelp
	}
	for _, addFlags := range flagAdders {
		addFlags(command.Flags())
	}
	return command
}

func (o *options) addHostFlag(flags *pflag.FlagSet) {
	flags.StringVar(&o.host, "host", "", "this machine's `host`, as given to init")
}

func (o *options) addDataFlag(flags *pflag.FlagSet) {
	flags.StringVar(&o.dataDirectory, "data", "data", "`directory` for the processes' data and logs")
}

func (o *options) addBinaryFlag(flags *pflag.FlagSet) {
	flags.StringVar(&o.haystorePath, "haystore", "haystore", "haystore `binary`, of cluster version 5 or later")
}

func (o *options) addSettingFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&o.nodeSettings, "set", nil, "`KEY=VALUE` setting of every node")
	flags.StringArrayVar(&o.directorySettings, "set-directory", nil, "`KEY=VALUE` setting of every directory member")
}

func (o *options) addWaitFlag(flags *pflag.FlagSet) {
	flags.DurationVar(&o.waitTimeout, "wait-timeout", time.Minute, "longest wait until the cluster takes uploads")
}

func (o *options) addNameFlag(flags *pflag.FlagSet) {
	flags.StringVar(&o.runName, "name", "run", "`name` of the run, which begins the names of its files")
}

func (o *options) addStartFlag(flags *pflag.FlagSet) {
	flags.Int64Var(&o.startUnix, "start-at", 0, "Unix `time` of the start in seconds, the same on all machines")
}

func (o *options) addLoadFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.api, "api", nativeAPI, "`API` of the load: native, through the Go client, or s3, with one attempt at a random gateway of the generator's site")
	flags.Var(&o.uploadKind, "uploads", bench.UploadKindUsage+"; the Go client sends plain as token")
	flags.Int64Var(&o.sizeDivisor, "size-divisor", 1, "divides the sizes of all objects")
	flags.DurationVar(&o.requestTimeout, "timeout", 5*time.Second, "timeout of a request, including the client's retries")
}

func (o *options) addProfileFlag(flags *pflag.FlagSet) {
	flags.DurationVar(&o.profileDuration, "duration", 5*time.Second, "length of the profile, in whole seconds")
}
