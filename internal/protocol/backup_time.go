package protocol

// RecordBackup says that a complete backup of the running directory has been saved.
var RecordBackup = NewDirectoryMethod[Empty, Empty]("RecordBackup", AllowLocalDirectory|LeaderOnly)
