package protocol

// RecordBackup says that a complete backup of the running directory has been saved. It needs cluster version 4.
var RecordBackup = NewDirectoryMethod[Empty, Empty]("RecordBackup", AllowLocalDirectory|LeaderOnly)
